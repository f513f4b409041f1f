# operator-30: the file that `baseline` names is in the bundle

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** With `bundle: .`, the read token could download its password.
- **Cause:** The fix of clients-17 knew only the option `--baseline`.
- **Fix:** The key's file is omitted too.
- **Test:** `UntrustedInputIT.bundleOmitsTheCampaignFileAndTheSecretsOfAClusterDirectory`.
