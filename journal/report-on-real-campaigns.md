# What real campaigns showed about the report

**Problem.** The report was written and tested against a fake coordinator with two-transaction cases. It was then
run on a three-replica cluster, and read in the terminal and in Chromium through a follower, on these campaigns:
clean; a target that does not start; injected crashes and hangs; flaky and witnessed cases; a bug that needs 259
transactions; a second night with the bug fixed; eight bugs at once; and no leader.

## Wrong or misleading

| seen | cause | change |
| --- | --- | --- |
| `campaigns/ID/` gave 404 | the router drops a trailing slash, and the unit test bypassed the router | use the raw path |
| a coverage of 0 beside a completed seed | the last sample preceded the last result | the series ends at the totals |
| a `fixed` group with "20 of 20" replays | the counts were the old build's | shown only for this campaign's cases |
| a `write-skew` row whose case was a `phantom-write-skew` | a group can hold several types | the row names its best case's type |
| transaction counts that did not add up | transactions open at the end of a run had no category | "left open" |
| a start failure as one line with `\n` in it | every message was escaped as one line | first line in tables, all lines in the verdict |

The fourth row exposed a wrong exit code, found by reading and then covered by a test: `--fail-on new` took a
pending finding for new if no failing group was *named* after its type, even if one had a case of that type.

## Hard to read

- Witnessed cases cited no step in the terminal. Observations are now numbered like edges, which also gives them
  highlighting in HTML.
- Cycles began at an arbitrary transaction ("T2 precedes T1" first). They are rotated for display only.
- `GET x -> 3,4, [1]` read as punctuation, so lists are quoted.
- "750 steps of 242 other transactions" did not say what those steps do. The fold now counts verbs.
- Four `write-skew` rows looked identical. The Cycle column separates some; it does not separate two `rw rw` groups.
- Target failures and pending findings came after up to 20 full cases, and a passing verdict did not mention crashes.
- A crash's schedule could be downloaded, but nothing ran it. `export` now makes a script of it. Writing that script
  into every report was rejected, because the report does not know the protocol of a campaign without cases.

## Speed

`report --out` on 62 cases and 63 pending findings, alternating, three runs each, on a loaded machine:

| version | seconds |
| --- | --- |
| download and decode each pending finding, fetch its best schedule, encode both | 23.9, 23.5, 23.7 |
| copy the download if the finding has no checkpoint | 6.8, 6.7, 8.6 |

The second version also fetches one case for each campaign, not for each group, to learn the protocol. That cannot
matter here, since `--out` fetches every case anyway. It is for the dashboard, whose cache holds 512 cases: with more
groups, every request would have fetched them all again. That was not timed; a test counts the fetches.

## Not solved

Eight bugs gave 44 groups, and the demonstration's three gave 5 to 8. No layout hides that; it is a matter of grouping.

## Times of reports and exports on version 0.1

Wall time of three runs, as median (range), including JVM start. Measured on a 32-core AMD EPYC virtual machine
with OpenJDK 17, at a load average of 65 to 100 from other work, so a quiet machine is faster. The cluster is three
replicas on loopback.

| command | input | seconds |
| --- | --- | --- |
| `isofarm report` | 8 cases | 1.5 (1.4-1.5) |
| `isofarm report` | 62 cases in 44 groups, 63 pending findings | 1.5 (1.5-1.5) |
| `isofarm report --out DIR` | 8 cases | 2.2 (2.1-2.4) |
| `isofarm report --out DIR` | the larger campaign: 441 files, 53 MB | 6.8 (6.7-8.6) |
| `GET /dashboard/campaigns/ID/` on a follower | the larger campaign | 0.07 (0.07-0.38) |
| `isofarm export CASE`, on 2 cores | 2 operations | 1.6 (1.3-1.7) |
| `isofarm export history.jsonl --format edn`, on 2 cores | 776,000 statements, 139 MB | 9.5 (9.4-9.7) |

The larger campaign is four minutes on six slots, with eight bugs of the stand-in's `snapshot` engine on. `export`
holds its input and output in memory.
