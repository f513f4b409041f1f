# append-loses-cycle: a read skew with an append shrinks to `no-valid-order`

- **Found by:** `RealAnomaliesIT` in CI. A model repeated it in 1 of about 140 read skews of MariaDB; another became a `long-fork`.
- **Symptom:** The case was a `witnessed` `no-valid-order` instead of a `confirmed` cycle.
- **Cause:** As in [checker-15](bug-checker-15.md): an append to a value that a put wrote is ordered only by the exact search, so a removal
  failed without a cycle.
- **Fix:** `CandidateSearch.preserveCycle` also replaces the appends by puts. The test was wrong too: its finding depends on timing, and
  1-minimality can give any type. It now checks the type on stored findings, and the label, minimality and export on both kinds.
- **Test:** `RealAnomaliesIT.storedFindingKeepsItsTypeAndItsCycle`, with `innodb-read-skew-with-append`.
  The finding on H2 depends on timing too, so its type is checked on `h2-write-skew`. That on PostgreSQL 12.3 had the same steps in 4 of 4 runs on busy cores.
