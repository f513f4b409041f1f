# Debian's PostgreSQL could not be muted

- **Found by:** An independent model tester.
- **Symptom:** With `bin_dir: /usr/lib/postgresql/15/bin`, the copy had no `initdb`, so the build was not stored.
- **Cause:** Of the system's files, only libraries and running programs were stored.
- **Fix:** If the server lies below `/usr/lib/NAME`, the files that it opens there and below `/usr/share/NAME` are part of the build.
- **Test:** `FileKindsTest.programsAndDataOfAPackageHaveItsName`.
- **Cost:** None.
