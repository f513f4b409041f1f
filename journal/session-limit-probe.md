# Extra sessions on targets with a connection limit

## Problem

Build-ups add up to 300 connections, where version 0.1 opened 33 at most. A correct shim with a limit of 64 connections
got exit code 1 in 8 of 8 runs, after 3,300 to 7,100 statements: a `hang` if it queued further connections, a `crash` if
it closed them, and an `error-reply` if it answered `-ERR`.

## Options

| option | result |
| --- | --- |
| an upgrade note and `disabled_features: [extra-sessions]` | the first design; the default gives the false alarms above |
| a protocol feature by which a shim opts in | not built: existing shims without a limit would lose the build-ups |
| tolerate a failure of an extra session within the run | not built: replays would need the same rule, and a queued connection costs a timeout in every run |
| probe once in the set-up check | chosen |

The probe opens as many transactions as a run can, each with one read. A timeout, a refused connection or 20 consecutive
errors disable the extra sessions for that worker's runs. A target that is still unavailable after the probe has closed its
sessions keeps them, so that the campaign reports a crash at many connections.

A limit of 20 connections still failed, because ordinary runs have up to 32 sessions. The probe now lowers `sessions` too, but only
if the error names a limit, or a further connection cannot answer `ROLLBACK`. A store with one global lock also stops the probe, at
its second transaction, and must keep its sessions.

## Costs

The decision is all or nothing, so a limit of 256 gives no extra session. A target that needs over 10 s for the probe's
680 statements, or 2 s for one of them, gets none either; near those bounds, one seed can give two different runs.
