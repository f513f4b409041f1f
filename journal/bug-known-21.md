# Secrets were in traffic logs, JDBC command lines and old findings

- **Found by:** a model's review of the journal and the manual
- **Symptom:** `worker --traffic-log` logged `env`. Local users could read a JDBC URL and its settings, and the shim printed
  the URL. The read token got the secrets in findings of earlier versions.
- **Cause:** These paths did not use `Secrets`, and findings were hidden only at their creation.
- **Fix:** The traffic log hides a campaign's secrets. The JDBC shim takes its URL and settings from its environment. The
  coordinator hides the origin and masks the log of an old finding when it serves them; the admin and worker tokens still get
  the uploaded history. Unchanged: the read token can download builds, which `replay ID` needs, and ordinary `env` values
  under 8 characters are not masked, because they occur in logs by chance.
- **Test:** `TrafficLogTest`, `JdbcTargetIT.commandLineHasNeitherUrlNorPassword`,
  `CoordinatorApiTest.readTokenGetsNoSecretThatAnEarlierVersionStoredInFinding`
- **Cost:** For the read token, the history of such a finding no longer matches its `history_hash`.
- **Error replies:** Only the log was masked, so a secret in an error reply reached the report. `ReplyMask` now masks RESP errors and
  statuses and SQL messages where they are read, before any truncation. A signature has `?` for the reference, so a stored error that
  contains an `env` value without a digit or slash gets a new signature. Tests: `ErrorClassificationTest.secretInAnErrorReplyIsMasked`,
  `ReplyMaskTest`, `SqlErrorsTest`.
- **Encodings:** The mask also covers a secret's URL, JSON, hexadecimal and Base64 forms of at least 8 characters. Inside a longer Base64 text, up to
  two bytes at each end remain. Encoders differ in what they escape, so each punctuation character of a secret matches in any form.
  Test: `SecretsTest.logMaskReplacesEncodedSecret`.
- **Open:** A secret that the target returns as data is not masked: `ReplyMaskTest.secretThatIsReturnedAsAValueIsMasked` is expected to fail. A written
  value can equal a secret, such as `1234`, and its masked read would be a false anomaly. A masked `BUILD` would give two builds one name.

## Returned data and short values

"A masked read would be a false anomaly" holds only for data that a client wrote. `ReturnedDataMask` masks a returned key that the run never wrote, and a
value that is no concatenation of the values written to its key. Such a read is an anomaly either way. To mask after checking was the first plan, but
the stored proof cites the value, and every replay would have needed the same step. The steps are indexed only once the mask has matched, and a target
without secrets pays nothing. Test: `ErrorClassificationTest.returnedSecretIsMaskedUnlessTheRunWroteIt`.

`env` values of 4 to 7 characters are now masked as whole words. To mask every value would turn each `1` of a log into `{secret:SYNC}`, and with
`RUST_LOG=error` also the first line of a crash report. So values of up to 3 characters, Booleans and log levels are masked only as `NAME=VALUE`.

## The implicit bundle

It uploaded every script beside or below a used one, such as `deploy.py` with a license key that no pattern knows. With `run`, the bundle lies in `--out`, which CI
systems publish. Now a file is copied only if the target opened it, or if it is compiled code, or a script whose name occurs in copied code. The others count with
their hash, and a restored build links to them while they are unchanged. A data file that only its owner may read is pinned, unless all of the project's files are so.
Tests: `ImplicitBundleTest.unopenedFileIsCopiedOnlyIfItIsCodeThatTheBuildNames`, `dataFileThatOnlyItsOwnerMayReadIsNotCopied`.

A secret in a readable file that the target opens, under a name that no pattern knows, is still stored. The alternatives fail elsewhere:

| Option | Why not |
|---|---|
| Pin every data file | Each change of `server.conf` would end all mutings with exit code 3. |
| Encrypt the bundle | The key must outlast the night and lie outside `--out`. A CI machine has no such place. |
| Keep the copies on the workers | A new worker could not run the waived build. |
| Pin what Git ignores | Generated configuration is ignored too, and is the part that changes. |
