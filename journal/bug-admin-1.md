# A build passed although the workers tested other files

- **Found by:** Three independent model testers, as admin-1, cluster-2 and waivers-4.
- **Symptom:** Without `bundle`, a worker had the previous checkout at the campaign's path. The submitted build lost updates, never ran, and exited 0.
- **Cause:** The worker noticed the difference, but that only changed the build's id. It checked only after fuzzing runs, and only by size and
  modification time.
- **Fix:** Such a worker runs the stored copy, and work during which a file changed is void. See [tested-build](tested-build.md).
- **Test:** `SubmittedBuildIT`, and `ImplicitBundleTest.changeOfLaterCodeIsDetectedAlthoughItKeepsTheSizeAndTheModificationTime`.
  `NightlyIT` expected a replaced build to pass and to be refused by `accept`. It now replaces a correct build by a broken one, and expects a pass and an acceptance.
- **Cost:** One `stat` for each file of an implicit bundle after each replay. A worker with other system libraries now runs the copy.
