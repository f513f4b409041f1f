# record-9: A deposed leader answered 404

- **Found by** an independent model tester who checked a record of clients' requests.
- **Symptom.** An acknowledged campaign was unknown to a leader that was cut off.
- **Cause.** Several routes read the local state without a barrier.
- **Fix.** Before such a 404, the leader awaits a read barrier and checks that it still leads the same term. That costs one round trip.
- **Test.** `DeposedLeaderTest`.
