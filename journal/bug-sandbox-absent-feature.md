# A feature that the sandbox lacks can be reported as a crash

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** The SQLite shim was changed to make one further call at its 20th commit, and to exit if that call fails. Six variants exited 0 natively
  and 1 in the sandbox: `pwritev2` with `RWF_DSYNC`, `copy_file_range`, `sendfile` to a socket, opening `/proc/self/status`, checking that a write
  advances a file's modification time, and reading an inherited environment variable.
- **Cause:** The sandbox answers these with `ENOSYS`, `EINVAL`, `ENOENT` or a constant, and assumes that each program has a fallback. A program
  without one that needs the feature at its start gives a start failure, which is right. One that needs it later is accused.
- **Fix:** The kernel now executes `pwritev2`, `preadv2` and `copy_file_range` on regular files (`regular_files_accept_flags_and_copies` in
  `descriptors.c`). The restricted environment is intended, and needs an upgrade step for campaigns that list `clock`.
- **Open:** The other variants. `SandboxReplayTest.fileThatTheSandboxHidesCausesNoCrash` is expected to fail. To end the run at each refusal would
  refuse most targets, because the C library probes `rseq` and `clone3`. An untried rule is to make a failure inconclusive if the node got a new
  kind of refusal after it was ready. It would not cover the timestamps.
