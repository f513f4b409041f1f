# `retest` and `bisect` passed a failing MariaDB without a replay

**Found by** an independent model tester.

**Symptom.** Both exited 0 on the campaign file that had found the case, if `innodb_snapshot_isolation` was on without that exact key in `settings`.

**Cause.** They derived the model from the declared settings, whereas `run` asks the server. The case was then allowed under `read-committed`.

**Fix.** `retest`, `bisect` and `replay` ask the server too. That costs one start of MariaDB, if the campaign states no `model`.

**Test.** `SqlSettingsIT.caseIsJudgedByTheModelThatMariadbItselfDecides`.

A tester of this fix found that `bisect` called a MariaDB good that does not start: the question then falls back to the declared settings. A case that the model
allows now needs a start too (`bisectSkipsAMariadbThatCannotBeAskedForItsModel`).
