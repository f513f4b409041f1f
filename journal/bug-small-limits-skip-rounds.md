# small-limits-skip-rounds: limits below the generated sizes skipped the ordinary rounds silently

- **Found by:** an independent model tester of the operator's tools, as a lead.
- **Symptom:** With `key_bytes: 8`, a broken build passed once. With 4, 8 and 12 bytes, 97% to 99% of the transactions were rolled back, and
  the summary gave a commit rate above 96%. With 14 bytes, half were rolled back.
- **Cause:** `LimitGuard` replaced each operation on a generated key by `ROLLBACK`, and races and audits alone met the evidence floor.
- **Fix:** A campaign file with such a limit is refused, with the minimum. A floor for the share of rollbacks was rejected, because your own
  clients may end every reading transaction that way.
- **Test:** `CampaignFileTest.rejectsInvalidLimit`.
