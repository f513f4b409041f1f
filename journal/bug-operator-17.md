# operator-17: interrupted commands leave files

**Found by.** An independent model tester of the operator's tools.

**Symptom.** SIGINT during `admin backup` left a hidden file. A worker that died with its watchdog left `instances/` for good.

**Cause.** Nothing deleted them.

**Fix.** The temporary file is deleted at exit; SIGKILL still leaves it. A worker empties `instances/` once it holds its
directory's lock.

**Tests.** `AdministrationIT.interruptedBackupLeavesNoFile` and `workerDeletesTheInstancesOfItsPredecessor`.
