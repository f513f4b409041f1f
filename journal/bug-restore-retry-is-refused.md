# A restore whose reply was lost exited with 2

- **Found by:** An independent model tester.
- **Cause:** The client repeated the request, and the restored cluster had campaigns.
- **Fix:** The client draws an id for each restore, which the state keeps. A part with that id changes nothing and succeeds. Comparing the backup's hash instead
  would answer "Restored" to an operator who tries to roll a used cluster back.
- **Test:** `RestorePartTest.restoreThatIsRepeatedAfterALostReplySucceeds`. It now passes an id, and also requires that a restore with another id is refused.
- **Cost:** The state and the request have one more field.
