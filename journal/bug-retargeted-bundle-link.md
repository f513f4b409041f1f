# A worker tests the next build through a retargeted link

- **Found by** an independent model tester.
- **Showed as:** a bundle had the link `current` to `v1`, and its target read a file below it by an absolute path. A rebuild pointed the link to a broken `v2`, and the correct submitted build exited with 1.
- **Cause:** `BundleWatcher` lists only regular files, so it sees no difference.
- **Not fixed,** and not attempted. It could compare the targets of links too.
- **Test:** `ImplicitBundleTest.testedBundleThatReadsThroughARetargetedLinkIsRefused`, which is expected to fail.
- **Cost:** none, since nothing has changed.
