# State that does not grow with age

## Problem

Every finding stayed in replicated memory. Ten flooded nights gave a snapshot of 265 MB, which would fill the documented heap in about 70. A report
cannot simply forget old nights: its statuses and builds are derived from all campaigns of its name.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| What is an archive? | The rendered replies. Later muting, merges and deletions would each need a second implementation. | A snapshot with what the report depends on. The live state's queries run on it, after the present groups are copied in. |
| What keeps a finding's blobs? | A list of their hashes, which is millions of entries in a year. | ZIP packs of about 32 MB. |
| What do later nights read? | A summary for each group, which repeats the rules of the verdict matrix. | The matrix itself, without the columns that decide nothing. |

## Checking the pruning

The leader prunes its private copy first, and compares the later reports and the next retests. If they differ, it archives without pruning, and the
next night tries again. A simulation runs the same random nights with and without archives, with cancelled nights, repeated builds and pending findings.

| rules | refused prunings, of about 630 |
| --- | --- |
| the first column, the last of each status, and those that the latest report names | 219 |
| also those that the other recent reports name, the last archived one of each kind, and each first move of a finding between groups | 4 |

The reports of 150 sequences of 20 nights were equal. The comparison covers the present, not every future: a rollback to a bundle whose only failure was
in a pruned column is judged by its retests alone.

## A year

[The measurements](measurements/coordinator.md#a-year-of-nights) have the figures. The snapshot grows by 3.5 KB a night, for the campaign's definition and
summary. That is 22% in a year of nights with 600 findings, and more with fewer.

Two measurements misled. The first gave 82 MB of heap at night 365. The year had taken 13 minutes, so about 200,000 replaced blobs still awaited their
deletion; the benchmark now shortens that interval. The second gave restarts of 2.5 s and 7.2 s, and leases of 7 and 25 ms, a quarter of an hour apart
on a busy machine. Alternating between copies of the two directories showed no difference beyond the noise.

## Left

- A cluster that lives for under 20 minutes at a time, as that of `isofarm run` may, archives but does not delete the replaced blobs.
- Each archive repeats the definitions of all earlier campaigns, and the findings' records of the next three.
