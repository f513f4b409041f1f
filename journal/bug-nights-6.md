# A group was `fixed` while one of its cases still failed (nights-6)

- Found by: an independent model tester of sequences of nights.
- Symptom: a fix covered the older of two cases of one variant, and the night exited 0.
- Cause: a campaign retested only one case of each variant.
- Fix: once that case passes, `RetestPolicy.planFurtherRetests` adds the variant's other cases. Cost: one more retest for each case in the night of a fix, and memory for the open cases of archived campaigns.
- Test: `GroupEvidenceTest.groupIsFixedOnlyAfterEveryCaseOfAVariant`.
