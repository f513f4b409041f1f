# Correct builds kept exiting 3 after a flood

- **Found by:** a review of the journal
- **Symptom:** The retests of pending findings outlasted the drain of later nights.
- **Cause:** Repetitions of findings that were already absent competed with first retests, and an unfinished one made its group
  inconclusive.
- **Fix:** Such repetitions run as routine jobs, and an unfinished one is ignored, so each night reduces the backlog. A night that
  has not finished the first retest of a finding still exits 3. Letting such findings lapse with the rest of the flood was
  rejected, since one of them can be the only evidence of a rare bug.
- **Test:** `GroupEvidenceTest`

Without a bundle, or with undecidable findings, up to ten repetitions still preceded the first retests. A night that finished fewer
retests than that never reduced the backlog. Every repetition now follows them, and one of a lapsed finding need not finish. N findings
thus take N / K nights of K retests (`nightsThatFinishFewRetestsStillClearAFlood`). Exit code 3 until then is right: a check was skipped.
