# An exported Go test passed from Go's cache on a broken build

- **Found by:** an independent model tester.
- **Symptom:** After one pass on a correct build, `go test ./...` printed `ok (cached)` with `ISOFARM_CAMPAIGN` set to a broken one.
- **Cause:** Go caches by what the test process reads, and only its child reads the campaign and the build.
- **Fix:** The test deletes the file that `-test.testlogfile` names. Go saves no result without that log of inputs.
- **Options:** `os.Getenv` would track the variable, but not a rebuilt server behind an unchanged campaign file. Go ignores opened files outside the module. Touching a file of the module fails in a read-only checkout.
- **Test:** `RegressionTestToolchainTest.goTestFailsOnABrokenBuildAfterAPassOnACorrectOne`, with Go 1.19.
- **Cost:** The fix relies on an undocumented flag. The test notices if a later Go changes it.
