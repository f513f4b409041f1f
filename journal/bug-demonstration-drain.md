# demonstration-drain: the demonstration ends without its cases on a slow machine

- **Found by:** an independent model reviewer of the tests.
- **Symptom:** On three shared cores, 5 of 9 runs of `InstallationIT` failed. The two examined ones lacked a case.
- **Cause:** The `drain_timeout` of the demonstration was 30 s.
- **Fix:** It is 5 minutes. The drain still ends with its work.
- **Test:** `InstallationIT.runsDemonstrationFromRelocatedDistribution`, beside busy loops.
