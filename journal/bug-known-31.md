# known-31: A new variant was a duplicate of nothing

- **Found by** a review of the journal.
- **Symptom.** The fault check failed 1,402 times, and its rule was then relaxed.
- **Cause.** The limit on the findings of one cause also applied to the first finding of a variant.
- **Fix.** That one is always admitted, and the fault check again demands a stored finding of the same sample key. A common bug with
  hundreds of variants now stores a finding of each. The test of the limit now offers a second finding of a stored variant.
- **Test.** `AdmissionTest.newVariantIsAdmittedAlthoughItsCauseIsAtItsLimit`.
