# export-background-server: an exported script took a wrapper's exit for a crash

- **Found by:** an independent model tester of the fixes.
- **Symptom:** With a command that leaves a correct server in the background, the Python script exited 3, or 1 after a slow recovery.
- **Cause:** Any exit of the command ended the node.
- **Fix:** As in a campaign, a node runs after exit status 0 while it has a process that is no zombie.
- **Test:** `PythonVerdictTest.exitOfTheCommandIsACrashUnlessItLeavesTheServerInTheBackground`.
