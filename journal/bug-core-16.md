# core-16: Sightings were duplicates of deleted findings (also record-11, operator-11)

- **Found by** three independent model testers.
- **Symptom.** After `delete-findings`, a campaign dropped every later sighting and passed.
- **Cause.** Admission and the count of lost sightings used counters that only grew, and workers cached the replies.
- **Fix.** Admission counts the existing findings. A deletion changes the cache epoch, and the sightings after the deletion of a key's last
  finding are lost until another is stored. That includes those of a run that was in progress. A repeated deletion now succeeds, since a
  client cannot tell whether its first request arrived.
- **Test.** `AdmissionTest.sightingsAfterADeletionAreAdmittedAndLostUntilStored`, `RepeatedRequestTest.repeatedDeletionSucceeds`.
