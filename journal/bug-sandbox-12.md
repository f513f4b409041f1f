# A power loss failed in a read-only directory

- **Found by:** an independent model tester.
- **Symptom:** Without root, a power loss that undid a `chmod` from 0555 and a deletion in that directory ended the campaign with "cannot start".
- **Cause:** All modes were restored before any name.
- **Fix:** All changes are undone in one pass, the latest first, so each is undone under the permissions that allowed it. The search for a file skips unreadable directories, and a recreated directory keeps its earlier changes of mode.
- **Test:** `PlatformTest.powerLossOfAUserWithoutPrivilegesRestoresAProtectedDirectory`.
- **Cost:** None is known. The undo was not timed.
