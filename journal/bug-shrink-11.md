# shrink-11: an error text with a process id never gets a case

**Found by.** An independent model tester of the shrinker.

**Symptom.** `shrink` said "did not reproduce" for `-ERR [4711] write buffer is corrupt`, which every run gave with its own
number.

**Cause.** `ErrorTexts` keeps a leading number as an error code, and cannot recognize an identifier of letters, so each run had
another signature.

**Fix.** If the recording and two fresh replays give three different texts of one form, `VaryingErrorText` puts `{any}` for the
differing words, and `FailureMatcher` honors it. Two constant codes stay distinct.

Replays without the error are skipped; the first version stopped at one, as a second model tester found.

**Tests.** `VaryingErrorTextTest`.

**Cost.** One more start for each publication of an error reply. Sightings of such an error have different signatures until they
have cases.
