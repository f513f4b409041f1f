# running-campaign-retested: a pull request exits 3 for the half-shrunk findings of another

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** Two campaigns of one name overlap. The second adds no bug, but its retest of the first one's long schedule meets a muted bug and is undecidable.
- **Cause:** Retests include the findings that a running campaign is still shrinking.
- **Fix:** Open. Retesting them only after that campaign's end was tried and undone: in 9 of 300 sequences of `NightEventSimulationTest` it gave a wrong
  exit code, such as 0 for a build with the running campaign's bug. Exit code 3 is the safer error; the second campaign can be submitted again.
- **Test:** `OverlappingRetestTest.undecidableRetestOfAFindingThatIsStillBeingShrunkIsNotInconclusive`, an expected failure.
