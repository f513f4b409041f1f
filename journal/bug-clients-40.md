# clients-40: `check` passes a truncated gzip file

- **Found by:** an independent model tester of the connectors.
- **Symptom:** A file that was cut in its second member's header gave exit code 0.
- **Cause:** `GZIPInputStream` takes an unreadable later header for the end of the file.
- **Fix:** Commons Compress decodes each member, and throws. It also refused the zero padding that `gzip` accepts, so `GzipMembers` skips that.
- **Test:** `JepsenReaderTest.gzipThatIsCutInALaterMemberIsRefused` and `gzipMayHaveZeroPaddingOnlyAfterItsLastMember`.
