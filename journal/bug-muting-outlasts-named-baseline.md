# A muting outlasted the fix on a named baseline

- **Found by:** A model's review of the tests that the new gate had deleted.
- **Symptom:** A branch's campaign mutes a bug that its `baseline` has too. The baseline fixes it and the branch keeps it. `--fail-on introduced`
  exited 0; the earlier gate exited 1.
- **Cause:** Only builds that a campaign of the name tested could end a waiver. A named baseline is none of them.
- **Fix:** A muting also ends for a reliable schedule that failed on the last named baseline before the muting, and is absent from a later one.
  Ending it at any absence would forbid muting a bug that only the branch ever had. Ending it after any earlier failure would forbid a renewal.
- **Test:** `MutingScopeTest.mutingEndsWhenANamedBaselineHasFixedTheBug`. The simulation of the module `verdict` does not model this.
