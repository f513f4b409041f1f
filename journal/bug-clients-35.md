# clients-35: `status` refused the triage directory

- **Found by** an independent model tester of the clients.
- **Symptom.** It asked for `read.token`.
- **Cause.** Only the admin's token could stand in for another.
- **Fix.** The weakest token whose role includes the needed one is used.
- **Test.** `TokenSelectionTest`.
