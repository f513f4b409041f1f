# Correct builds kept exiting 3 after a flood

- **Found by:** a review of the journal
- **Symptom:** The retests of pending findings outlasted the drain of later nights.
- **Cause:** Repetitions of findings that were already absent competed with first retests, and an unfinished one made its group
  inconclusive.
- **Fix:** Such repetitions run as routine jobs, and an unfinished one is ignored, so each night reduces the backlog. A night that
  has not finished the first retest of a finding still exits 3. Letting such findings lapse with the rest of the flood was
  rejected, since one of them can be the only evidence of a rare bug.
- **Test:** `GroupEvidenceTest`
