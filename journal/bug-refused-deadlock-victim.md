# The shim library crashed while it chose a deadlock victim

- **Found by:** A model developer, in long runs on real databases.
- **Symptom:** A false crash.
- **Cause:** It counted the waiters in a transaction and then filtered them again; lock timeouts ended all of them in between.
- **Fix:** It filters once.
- **Test:** None: no call on the store lies between the two passes, so a test cannot force that timing.
