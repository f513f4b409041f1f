# With --port, the exported script exited 1 on a correct build

- **Found by:** an independent model tester of the clients
- **Symptom:** It printed `reproduced: step 2 got '-ERR key too long'`.
- **Cause:** Later runs lengthen the keys, and every `-ERR` was a failure.
- **Fix:** An error gives exit code 3 if the run has other keys, or if a limit or a refused level can explain it and it is
  not the recorded failure.
- **Test:** `PythonVerdictTest.refusalOfPrefixedKeyIsNoReproduction`
- **Cost:** None.
