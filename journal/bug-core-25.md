# core-25: An archived campaign ignored results and refused checkpoints (also record-12)

- **Found by** two independent model testers.
- **Symptom.** An offline result was `recorded` but not counted, and a checkpoint of a listed finding got 404.
- **Cause.** Both commands knew only the live state.
- **Fix.** A new command, `AmendCampaign`, keeps them in the live state until the campaign is archived again, and reads of the archive apply
  them. They also change the revision, so an archiving in progress cannot omit one.
- **Test.** `ArchiveApiTest`.
