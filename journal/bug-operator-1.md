# operator-1: a truncated backup replaces a good one

**Found by.** An independent model tester of the operator's tools.

**Symptom.** After the leader failed to read a blob, `admin backup` exited 0 with a third of the archive.

**Cause.** The failed reply ended like a complete one, and `ZipFile` accepted the central directory of an archived campaign inside
it.

**Fix.** `Router` logs a failure during a reply and aborts the connection. `BackupContents` reads every entry, checks the hashes,
and compares the entries with the central directory; that needs no format change, and costs one more read. A blob without a
reachable copy is named, and the rest goes to `FILE.incomplete`, which can be restored; the exit code is 3.

**Tests.** `BackupContentsTest`, `HttpRobustnessTest.backupWithALostBlobIsNoCompleteHttpReply`,
`AdministrationIT.backupWithALostBlobKeepsThePreviousFileAndCanBeRestored`.
