# long-secret-encodings: a long secret is not masked in a URL or in JSON

- **Found by:** an independent model tester of the fixes.
- **Symptom:** A URL-encoded secret of over 512 characters stayed in the target's log.
- **Cause:** The pattern for arbitrary escapes recurses, so longer secrets were matched literally.
- **Fix:** Their standard URL and JSON forms are listed as literals.
- **Test:** `SecretsTest.logMaskReplacesLongEncodedSecret`.
