# A first use from the manual alone

The stand-in and the fuzzer were written together, so results on it say little about another database or about the
manual. In this trial a model that had read only the manual and `--help` wrote a server with its own bugs, and used
isofarm on it from a release archive. Campaigns had 2 slots on a machine with a load average near 100, so times are
upper bounds. Each campaign ran once unless stated. The server is not in the repository; groups are model-labelled by bug.

## The server

It is 126 lines of Python: snapshot reads, optional write locks, and validation at commit against a ring of the last 16
commits. Written from `docs/target-protocol.md`, it passed `doctor` at the first attempt in all three configurations.

| correct configuration | level | transactions in 40 s | anomalies |
| --- | --- | --- | --- |
| no optional feature | serializable | 62,090 | 0 |
| write locks without `waits` | serializable | 73,337 | 0 |
| write locks; `append`, `delete`, `scan`, `waits`, `reset`, `maintain` | serializable | 74,196 | 0 |
| the same | snapshot isolation | 124,569 | 0 |

## Bugs

The bugs of one campaign were on together. Only campaign B had optional features. All nine bugs were found.

| campaign | bug | first case after | operations of the best case | groups |
| --- | --- | --- | --- | --- |
| A | reads of absent keys are not validated | 23 s | 4 | 3 |
| A | a key keeps 4 versions, and an older snapshot reads the oldest of them | 51 s | 6 | 1 |
| A | a "snapshot too old" abort leaves its writes in the session | 21 s | 20 | 1 |
| A | validation misses one commit when exactly 17 have passed | 48 s | 20 | 2 |
| B | a write that waited for its lock is not validated | 12 s | 4 | 8 |
| B | a scan's range is validated only up to its last row | 35 s | 4 | 1 |
| B | vacuum ignores transactions that have only scanned | 55 s | 4 | 1 |
| C | the read set holds 32 keys | 11 s | 36 | 1 |
| C | values over 2,000 bytes are updated in place | 36 s | 5 | 3 |

With two of A's bugs fixed, `retest` and a second night each gave the right verdict for all 7 groups. The exported script
reproduced its case, and did not on the fixed build. A three-replica cluster with a bundle worked from the manual, and
reported the groups as fixed on its second night.

## What was wrong

| observation | change |
| --- | --- |
| After a second night, `retest` ignored the cases that only that night's retest had reproduced, so it could exit 0 while a group still failed. | It includes them. Fixed and absent ones stay out, because the report's build is no control for them. |
| 2 of B's 20 findings were labeled flaky on a deterministic server. `replay` said "absent, every reply as recorded", while `check` showed the anomaly in the same file. | Also seen on MariaDB and the stand-in, and fixed in the shrinker. Both findings now reproduce. |
| After a fix in place with no bundle, groups were `inconclusive` with no reason. | The last line names `target.bundle`, and so does the README. |
| With no worker, `submit --wait` repeated "queued 0.0s". Draining showed "0 pending" for minutes. | The status says what it waits for, and counts unfinished tasks. |
| `replay` printed `recorded {"text":"19"}, now {}`. | It prints `recorded 19, now nil`. |
| `{datadir}` was passed to the server literally, and `doctor` passed. | Misspellings of `{data_dir}` are errors. |
| A `ww` edge that rests on a missing list element ran against the timeline with no explanation. | The sentence names the order, and the manual explains lost appends. |
| A folded timeline had no column for a session whose steps were all folded, so a concurrent case looked sequential. | A fold names its sessions, and an overlapping transaction shows its first and last step. |

Some 20 other mistakes in paths, keys, ports and tokens each gave a message that named the cause.

## Left

- One bug has up to 8 groups, mostly because the cycle's edge types are part of the group key. B gave 9 groups instead
  of 10 when repeated on a later build. `group merge` works, but the user has to see the common cause.
- A lost append is reported under whichever cycle it completes, such as `dirty-write` or `long-fork`.
- C published its last case after 116 s of its 150 s, and then drained for more than 110 s only to confirm full histories
  of up to 110,000 operations. It was stopped before the end.
- `retest --yes` starts the control in the case's original directory. After a rebuild there, a fixed case is `inconclusive`.
- The `lock` and `yield` features, SQL targets, the proxy and TLS were not tried. The dashboard was only fetched with curl.
