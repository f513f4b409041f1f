# A waiver that was written during a campaign hid an added bug

**Found by** an independent model tester.

**Symptom.** Two campaigns overlapped, and the first was accepted or muted while the second ran. The second build's added bug had the old one's cause, and passed.

**Cause.** Workers compare sightings only with the builds that were waived at the start. Without that, the added bug's sightings are dropped as duplicates. The gate asked for triage only on builds that workers had reported missing.

**Fix.** A waiver on a build that the campaign's workers did not know covers nothing in it, and the exit code is 3. That does not apply if every sighting is a stored finding, or to a waiver on the campaign's own build. Sending the new waiver to running workers would help only if it came in the first fifth of the runs, which is the share that may stay uncompared.

**Test.** `WaiverEditTest.buildThatIsAcceptedDuringACampaignCoversNoUncomparedSighting`, and the simulation's event `OVERLAP` with the weakening `LATE_WAIVER_COVERS`.

**Cost.** A build with only the waived bug also exits 3 in that one campaign.
