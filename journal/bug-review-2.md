# review-2: a worker empties the target of a link at `instances`

- **Found by:** an independent model tester of the fixes.
- **Symptom:** Unrelated files were deleted at its start.
- **Cause:** The fix of operator-17 followed the link.
- **Fix:** A linked directory is left alone.
- **Test:** `AdministrationIT.workerKeepsTheFilesBehindALinkAtItsInstanceDirectory`.
