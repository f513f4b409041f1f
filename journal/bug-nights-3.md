# Muting a provisional group muted later bugs (nights-3)

- Found by: an independent model tester of sequences of nights.
- Symptom: after one `group mute u...`, a later bug of that anomaly type and its group were muted, and `--fail-on any` exited 0.
- Cause: a provisional id stands for a campaign name and a type of failure, so its record outlived its findings.
- Fix: `GroupSuccession` passes a note or muting only to a group that holds one of the edited findings. `MutingScope` covers later unreduced findings only on an unchanged build, or under the fingerprint key of a muted finding. A merge of a provisional group had the same defect, and now moves only its present findings. Cost: a muted bug's unreduced findings with a new key can fail a changed build.
- Test: `MutingScopeTest.editsOfProvisionalGroupDoNotPassToALaterBug`.

Deleting a muted finding then unmuted its later group, which derived its muting and note from that finding. `EditRetention` stores both with the deletion, and the variants that the muting covered (format 4). Tests: `MutingScopeTest.deletionOfAMutedFindingKeepsTheScopeOfItsMuting`, `deletionOfTheMutedCaseKeepsLaterCasesMuted`.
