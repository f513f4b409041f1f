# A JVM option excused every failed start

- **Found by:** An independent model tester.
- **Symptom:** A store that exits with code 1 in a third of its starts passed if its command had `-XX:+ExitOnOutOfMemoryError`.
- **Cause:** `StartCrashException` searched its whole message for a shortage or a taken port, and that message quotes the command.
- **Fix:** For a native start it searches only the nodes' logs and the connection's error.
- **Test:** `StartCrashTest.commandDoesNotExcuseFailedStarts`
- **Cost:** None.
