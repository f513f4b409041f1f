# long-secret-encodings: a long secret is not masked in a URL or in JSON

- **Found by:** an independent model tester of the fixes.
- **Symptom:** A URL-encoded secret of over 512 characters stayed in the target's log.
- **Cause:** The pattern for arbitrary escapes recurses, so longer secrets were matched literally.
- **Fix:** They are matched in atomic groups of 512 characters. A list of their standard forms as literals did not suffice: another model
  tester leaked one through `\/` and `\u003d` (long-secret-json-escapes).
- **Test:** `SecretsTest.logMaskReplacesLongEncodedSecret`.
