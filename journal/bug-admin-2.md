# Two jlink images were one build

- **Found by:** An independent model tester.
- **Symptom:** `--baseline` passed a lost update that the branch's image added.
- **Cause:** Every directory with `lib/modules` counted as a Java runtime, although that file can hold the application.
- **Fix:** `JavaImages` takes an image for a runtime only if its `release` file lists nothing but platform modules, and then only the files that a JDK
  installs. A jar, a library or a configuration file beside them is part of the build. An image with an application is stored whole.
- **Test:** `FileKindsTest.onlyThePlatformOfAJavaImageIsARuntime`.
- **Cost:** Such a bundle grows by its image, some 50 MB for `java.base`.
