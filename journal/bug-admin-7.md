# The upgrade ended a muting whose first findings were deleted

**Found by** an independent model tester.

**Symptom.** A group that was muted in format 4 failed the gate after the upgrade, with a wrong note about an unstored build.

**Cause.** `Format4Waivers` looked for a failure up to the muted campaign. Without one it skipped every campaign.

**Fix.** It then starts at the muted campaign, and waives the first stored build that fails. A conversion that a logged entry of format 5 has caused keeps the old result, so that a replica which replays that log agrees with one that has a snapshot. A cluster that has already lost the muting needs it set again.

**Test.** `Format4ConversionTest.mutingOutlastsTheDeletionOfItsFindings`.

**Cost.** None after the upgrade. The conversion keeps its old rule for logged entries of format 5.
