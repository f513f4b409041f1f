# core-6: A restore reused campaign ids (also record-4, operator-2, operator-4)

- **Found by** three independent model testers.
- **Symptom.** After a restore, workers fuzzed the lost campaign's build for the new one, or uploaded its findings to it.
- **Cause.** An id is an index, and workers keyed builds, samples and spool files by it. Task ids were reused too.
- **Fix.** A campaign's uid is a hash of its submission time, base seed and idempotency key, which every stored format has. Lease replies
  carry qualified ids (`c2.UID`), which key the worker's caches and spool and appear in its requests and in those of `submit --wait`. A
  result names its lease's request, and a heartbeat drops a task that is not that worker's. Spool files of earlier versions have no uid, and
  go to the campaign with their id.
- **Test.** `RestoreTest`, `SubmitIT`.
