# operator-14: `submit` joined a campaign of another build

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A target that was rebuilt in place got the previous build's exit code.
- **Cause.** Two absent bundle hashes counted as equal.
- **Fix.** `submit` joins only a campaign with the same bundles and duration.
- **Test.** `SubmitIT`.
