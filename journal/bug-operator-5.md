# operator-5: A worker suppressed failures that only a lost cluster had stored

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A campaign that continued from a backup ended with lost sightings and no finding.
- **Cause.** The worker cached `duplicate` for the life of its process.
- **Fix.** Heartbeat replies carry a `cache_epoch`, which each replica draws anew when it loads a state or deletes a finding. The worker
  then discards its cached replies. Each leader change costs one more offer for each key.
- **Test.** `RestoreTest.failureThatOnlyTheLostClusterStoredIsUploadedAgain`.
