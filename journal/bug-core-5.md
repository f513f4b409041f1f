# core-5: No finding above 15 MB could be stored (also record-8)

- **Found by** two independent model testers.
- **Symptom.** The coordinator called such an upload malformed, and the worker called its spool file corrupt and deleted it.
- **Cause.** Jackson's default limit of 20,000,000 characters for a string also applies to base64 fields. The worker discarded whatever was
  refused or unreadable.
- **Fix.** The mapper has no limit on strings; the documented limits on requests remain. The worker keeps such files; see [core-4](bug-core-4.md).
- **Test.** `UploadLimitsTest.findingAbove15MegabytesIsStored`, `OutboxTest`.
