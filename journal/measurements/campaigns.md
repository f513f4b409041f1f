# Campaigns with several bugs

Method: the [yardstick](../../yardstick/README.md) on 12 builds with 3 to 7 bugs, drawn from eight engines with seeds that no development had used. Each ran once,
on 8 idle AMD EPYC cores at 45d7173f, with 2 minutes of fuzzing, a drain of at most 30 s and no drift. These are the first 12 of the 16 drawn jobs.

```sh
yardstick draw campaign --first-seed 9102 --seeds 2 \
  --engines lsm,sharded,locking,h2,je,standin.locking,standin.snapshot,standin.serializable > jobs
yardstick run --drain 30s --diagnosis-timeout 3s @jobs
```

| measure | result | goal |
| --- | --- | --- |
| drain, median | 7 s; four builds reached the limit | 10 s |
| bugs with a case | 51 of 60 (85%) | 97%, missed |
| groups per bug with a case | 65 for 51 (1.27) | 1.2, missed |
| sightings that were replayed | 28% | |

Of the nine bugs without a case, three turned into another bug during their reduction, two shared a variant with another bug, two were dismissed by triage,
one was not published in time, and one was never sighted.

With all ten bugs of `lsm` on, one campaign of 10 minutes on 4 cores of a busy machine gave each a case, in 17 groups, and drained in 1 s.

## The gate

Twenty builds from `yardstick draw nights --first-seed 8301`, each with one bug added to 3 to 7, ran one campaign at b514984f with `--baseline` and `--fail-on introduced`.
Each had 4 idle cores, 2 minutes of fuzzing and a drain of 60 s. **18 failed, against a goal of 19.** One gave exit code 3, because its comparisons outlasted that drain.
One passed: each compared slice also failed on the baseline, through an older bug. No unchanged build was run. The [journal](../gate-figure.md) has an earlier run of 40 builds.

## One bug

With only `lost-update` on the snapshot stand-in, the first case came after 7 s in each of two campaigns, on 4 cores of a busy machine. The goal of 3 s on 8 cores was not
measured. The case's 40 process starts alone take 5 core-seconds.

## Clean builds

In three alternating runs of 30 s on the correct snapshot stand-in, on 4 cores of a busy machine, a campaign ran 0.85, 0.87 and 0.77 times the statements of 45ee47d3.
Sandboxed runs took a tenth of its time. A target with several threads gives them [a larger share](../../docs/sandbox.md#thread-races).

The [journal](../drain.md) has the account of the core time, and [earlier attempts](../worker-triage.md).
