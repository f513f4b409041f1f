# A server in the background could get SIGPIPE

- **Found by:** repeating `TargetLaunchTest.commandMayLeaveItsServerInTheBackground` on busy cores, where it failed 12 of 136 times
- **Symptom:** A correct server that its command had left in the background died at its first line of output. Before it
  was ready, that gave "exited with code 0 before it was ready".
- **Cause:** The JDK closes a child's pipes when the child exits. The log thread prevented that by holding the stream's monitor,
  but a short command could exit before that thread ran.
- **Fix:** `StandardPipes` creates the pipes, so the JDK does not close them. No cost. A model tester found that its first version
  closed standard input when a server redirected its output; that now also waits for the command's exit.
- **Test:** `StandardPipesTest`
