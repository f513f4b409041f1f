# Read atomic and monotonic atomic view

## Problem

A partly visible commit was an anomaly only from snapshot isolation or repeatable read up. A database below those could be checked
only at read committed, which permits it.

## Options

| option | result |
| --- | --- |
| filter the G-single cycles of the snapshot isolation check | not built. The graph has an rw edge only to the next version, the search is a sample, and that model forces orders that these do not |
| per reader, compare each read with the writes of the transactions that it observed; for registers, force the order and search for a cycle of ww and wr | chosen. Its proofs fit the existing cycles and derivations |

Bailis places repeatable read above monotonic atomic view, on item reads. Adya's PL-2.99 lets a scan return half of a commit's
inserts, which is the plainest partial commit. Scans count here, so the two models are independent.

A read skew under a stronger model is still attributed to snapshot isolation, because scripts read `weakest_violated_model`.

## Wrong guesses

- The graph's wr edges seemed to give each read's source. The inference drops a repeated read of the same version, which is the
  decisive read under monotonic atomic view. The same omission made a repeated nil read of a deleted key look like the initial
  state. The verifier rejected those proofs.
- Leaving unknown writers to the check of faults missed 6% of the invalid list histories with scans; with them it is under 1%.

## Speed

`check` also reports the strongest model that holds, so a history below snapshot isolation now gets a full pass. On 500,000
list operations at read committed that is 1.13 s before and 1.47 s after. A 64-bit mask of each writer's keys skips most binary
searches; its own gain was not isolated, because the first timing ran on a copied distribution that was 0.2 s slower everywhere.

PostgreSQL 18.6 at read committed has no anomaly under monotonic atomic view in 312,000 statements, and 515 sightings under read
atomic in 26,000.
