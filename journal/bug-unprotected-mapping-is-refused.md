# A store that writes after mprotect was refused

- **Found by:** an independent model tester.
- **Symptom:** With `execution: auto` and `power-loss`, a store that maps its log with `PROT_READ` and writes after `mprotect` got exit code 2.
- **Cause:** The native set-up check allowed for uncounted writes only after a writable `mmap`.
- **Fix:** Any shared mapping in `{data_dir}` counts.
- **Test:** `DiskTest.readOnlyMappingCountsAsAMappedFile`.
- **Cost:** None.
