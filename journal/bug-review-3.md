# review-3: concurrent large uploads block each other

- **Found by:** an independent model tester of the fixes.
- **Symptom:** With a heap of 1 GB, 1 of 12 findings of 110 MB was acknowledged in 60 s; 1a22492c took 14 s for all.
- **Cause:** A request held its body's heap reservation while it waited for that of decoding.
- **Fix:** A request returns its share before it waits, and then takes both at once. Meanwhile only the admission of requests bounds its
  body.
- **Test:** `DecodeBudgetTest.requestsThatHoldTheWholeBudgetDoNotBlockEachOther`.
