# clients-17, operator-22: `bundle: .` publishes the campaign file and the cluster's keys

- **Found by:** independent model testers of the clients and of the operator's tools.
- **Symptom:** The read token could download a bundle with the webhook URL, passwords, `admin.token` and `ca.key`.
- **Cause:** `BundleUpload` omitted only output directories.
- **Fix:** It also omits the campaign files, and each `.token` and `.key` file beside a `cluster.json` of isofarm. The target's own keys
  stay. Bundles that are already stored keep their content.
- **Test:** `UntrustedInputIT.bundleOmitsTheCampaignFileAndTheSecretsOfAClusterDirectory`.
