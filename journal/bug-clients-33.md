# The exported Java program exited 1 if it could not connect

- **Found by:** an independent model tester of the clients
- **Symptom:** A wrong class path gave the exit code of a reproduction.
- **Cause:** Exceptions escaped from `main`.
- **Fix:** They give exit code 3, in the Python script too.
- **Test:** `JavaExportIT.failedConnectionIsInconclusive`
- **Cost:** None.
