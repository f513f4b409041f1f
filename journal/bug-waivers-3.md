# A changed `BUILD` reply was missed, or could not be waived

- **Found by:** An independent model tester, as waivers-3 and waivers-12.
- **Symptom:** A bundle loaded a library from outside, and `BUILD` named its version. With any list in `settings`, a new library counted as the
  accepted build, and its added bug passed. Without one, every later campaign exited 3, and `mute` and `accept` were refused.
- **Cause:** Replies were compared only without alternatives, and a difference marked the build as not stored.
- **Fix:** `BuildReplies` records the reply under each drawn combination of settings. A campaign that contradicts those of an equal bundle is another,
  stored build, and later campaigns with its replies share its id. Without a common combination, only a common reply makes two builds equal.
  Replies count only if two runs have agreed, and neither campaign had two new replies under equal settings, since a reply can hold a start time.
  A model tester showed that agreement alone ended the muting of such a target.
  All instances of a short campaign can still start in one second. The comparison of each finding then decides, without a demand for triage on the equal files.
- **Test:** `BuildIdentityTest.eachReplyOfAnEqualBundleIsAStoredBuildOfItsOwn`.
- **Cost:** Up to 64 replies for each campaign in the state.
