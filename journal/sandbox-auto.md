# Choosing the mode of each run

## Problem

An existing campaign file must get the sandbox without a change. Plain rounds are faster natively, some targets and machines cannot be sandboxed,
and the workers of one farm can differ.

## Who chooses

The leader requests a `RunMode` for each run, and the worker may fall back to a native run with faults. A finding records the mode that executed.
With faults, three of four runs that do not race are sandboxed and the fourth is native without faults. Without faults, one in 16 is sandboxed, for timers.
These shares are guesses; no other was measured. A slot has a pool for each mode, so that triage does not start an instance at each change of mode.

## The check

| option | judgement |
| --- | --- |
| Sandbox at once, and check meanwhile | Not built. A target that fails only in the sandbox would give findings before the result. |
| Run natively until the check ends | Not built. The modes of a campaign with few seeds would depend on timing. |
| Wait for two short probes, for at most a quarter of `duration` | Chosen. Two slots each start one, beside the native set-up check. |

A probe records its hash at each doubling of its steps and ends after 250 ms, so a slow target gets a shorter comparison. Probes have no faults, since restarts
would double their cost. Nondeterminism that begins at a restart therefore passes the check.

An unsupported call, or three errors of the sandbox in a row, ends a worker's sandboxed runs, and the seed is repeated natively. Jobs on sandboxed findings
avoid such a worker while another one is live, and its refusal uses none of their attempts.

## Results

One campaign of 20 s each, on two cores of a machine at twice its capacity. This is a smoke test, not a rate of false alarms.

| targets | result |
| --- | --- |
| etcd, MongoDB, PostgreSQL, MariaDB, MySQL, RocksDB and SQLite with faults | exit 0, each with sandboxed runs |
| PostgreSQL, MariaDB, RocksDB (three examples), SQLite, Derby and HSQLDB without faults | exit 0; PostgreSQL and Derby had four runs, none sandboxed |
| the stand-in, DuckDB and H2 | exit 1, as expected; H2 reports why it is native |
| JE, etcd with local reads and the replicated stand-in | an anomaly each, but the drain had not ended when the campaign was stopped after 150 s |

## Wrong guesses

- The sandbox passed on only three environment variables. That was harmless while it was optional. As a default it tested another configuration than
  the native runs of the same campaign, and gave a false alarm and a false pass. It now inherits the environment.
- A probe that did not fail was taken to work. A target that needs a server outside the sandbox aborts every transaction instead, so a probe must commit.
- A case that keeps its `seed` step made its exported script exit 3 on a fixed build. The script now ignores that step if the case failed under all other seeds.

## What remains

- Shares count runs, and a sandboxed cluster's run is long. A short campaign can pass with few faults: MongoDB had one kill, and etcd under load once had none.
- The memory of a sandboxed instance is not measured. Under `auto`, the limit on a cluster's instances follows the native ones.
- A plain run's instance still lists the faults, so it gets no batches.
- The time to the first case of a plain bug was not compared with the previous release.
