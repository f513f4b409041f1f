# core-3, clients-1: an unpaired surrogate makes every snapshot unreadable

- **Found by:** independent model testers of the coordinator and of the clients.
- **Symptom:** A campaign name, worker id or fingerprint key with half of a surrogate pair was accepted. After a restart all replicas stayed
  closed with `Broken surrogate pair in field name`.
- **Cause:** Such texts become field names in the snapshot. Jackson writes them as escape sequences, which its parsers refuse.
- **Fix:** `Json.parseStored` turns escaped surrogates into plain chars before it parses a snapshot. Merely switching to Jackson's character
  parser did not help, because that checks escape sequences too. The API refuses ill-formed names, ids and keys. Truncations of error texts
  and logs no longer split a pair, so a worker's own keys are not refused.
- **Test:** `ReleasedDataTest` with `unpaired-surrogate.zip`, `CoordinatorApiTest.malformedBodyIsRefused`, `TextsTest`.
