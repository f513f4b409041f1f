# Noise in the stand-in

## Problem

Replay and shrinking must be tested at known divergence rates: 3%, 10% and 30% of short replays.

## Options

- **A wall-clock timer that aborts whichever transaction is open** is the most realistic, but its divergence
  rate depends on how long a replay takes. That varies with JIT warm-up and machine load, so no constant would
  stay calibrated. It was not built for `--drift`; `--transaction-lifetime` is the wall-clock abort.
- **An unseeded draw per statement** (chosen). Ten statements in two transactions have eight that can be
  aborted, so the probability is 1 - (1 - d)^(1/8): 0.38%, 1.3% and 4.4%. Measured over 20,000 replays each:
  3.05%, 10.06% and 30.22%.

Jitter does not change replies for a client that waits for quiescence through `WAITS`; it matters to a client
that falls back on timeouts. `--drift` applies it to the same share of statements as aborts, since up to 500
microseconds on every statement would make a statement of about 27 microseconds ten times slower.

A consequence: at `--drift 3` a replay of 770 statements, which the timestamp wraparound bug needs, is
expected to be free of aborts only about 14% of the time.

## Limit

An unknown commit is applied or rolled back at once. The protocol also allows it to take effect later, which
the stand-in never does.

## Calibration on version 0.1

```sh
mvn -pl standin -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest='NoiseProcessTest,PairRarityTest' \
  -Dstandin.replayCount=20000 -Dstandin.transactionCount=3000000
```

The counts are written to `standin/build/surefire-reports/*-output.txt`.

| switch | 10-statement replays that diverged, of 20,000 |
| --- | --- |
| `--drift 3` | 3.05% |
| `--drift 10` | 10.06% |
| `--drift 30` | 30.22% |

In 3 million read-modify-write transactions on 8 sessions, `pair-common` gives 610,026 lost updates and
`pair-rare` 653, a ratio of 934. The ratio is lower in workloads with more single-key transactions.
