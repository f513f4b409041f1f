# One error of the sandbox costs one run

## The problem

Three decisions were made once and kept for the campaign: the first unsupported call, three errors in a row, and the result of the first determinism check.
The coordinator's `nativeWorkerIds` was never cleared either. A target that passed a descriptor in a tenth of its runs got 8 sandboxed runs of 200, and exited 0.

## Options

| option | judgement |
|---|---|
| Never stop sandboxing | A target that the sandbox can never serve would pay a failed attempt for most runs, and the coordinator would never draw its native race modes. |
| A timer on the worker | The worker cannot try again by itself, because the coordinator chooses the mode, and gives a native worker none that is sandboxed. |
| The worker only reports, and the coordinator retries | Chosen. |

## The design

- A worker tries every sandboxed run that it is given. After an error it repeats the run natively, and counts that in the report.
- After eight errors in a row it reports a problem. At an error rate of 10% that happens once in 10^8 runs, and it then costs little: the coordinator permits the sandbox
  again after every eighth seed, and one sandboxed result clears the flag.
- With `disk-error` or `clock` the repetition has no faults. After eight errors in a row the seed fails instead, so that a campaign whose fault is never tested exits 3 with the cause.
- That rule alone was a false pass, which an independent model tester of the fix showed: a target ignored a failed `fsync` and made an unsupported call on that path, so exactly the
  runs that would have failed were replaced. The error now says whether a node had met a disk error or a clock step, or was recovering; the next tester found that my first version forgot the recovery. Such a seed fails once these errors number four, and
  four more for each unsupported call without a fault. A worker that meets that path fewer than four times still only counts it. I rejected a control without the fault: without its restart,
  the rest of the run differs, and an unrelated rare call would be blamed on the fault.
- A determinism check that fails within 15 s is repeated at once with another seed, because a rare unsupported call would otherwise hit the fixed seed on every worker. Later repetitions follow
  after 30 s, at doubling intervals.

## Left

- A failure that only the sandbox shows, and whose controls cannot decide, still gives exit code 3 for the campaign. Repeating it natively would drop an observed failure.
- `SnapshotPolicy` still turns snapshots off for good after two rejections or ten undecided probes. That costs only speed.
