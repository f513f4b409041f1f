# A store that writes after mprotect was refused

- **Found by:** an independent model tester.
- **Symptom:** With `execution: auto` and `power-loss`, a store that maps its log with `PROT_READ` and writes after `mprotect` got exit code 2.
- **Cause:** The native set-up check allowed for uncounted writes only after a writable `mmap`.
- **Fix:** A read-only mapping counts if a further commit changes the checksum of `{data_dir}`. Intercepting `mprotect` would expose `malloc` and thread creation to `EINTR`.
- **First attempt:** Any shared mapping counted. An independent model tester showed that one constant mapped file let a store with its log outside `{data_dir}` pass.
- **Test:** `DiskTest.readOnlyMappingCountsOnlyAfterAStore`, which replaces a test that asserted the first attempt.
- **Cost:** The set-up check reads `{data_dir}` if the target has a read-only mapping and its commit made no counted write.

**Independent review of the replaced test.** The old test asserted that a read-only mapping alone counts, which was the bug; it is not in 4024f1f8. The replacement still requires that the mapping is noticed, and adds
that it does not count as writable and that only a store changes the checksum, so it is stricter. Neither test reached the decision in `Preflight`.
`PreflightTest.readOnlyMappingPermitsDiskFaultsOnlyIfACommitChangesIt` now tests both sides of it on a real server.
