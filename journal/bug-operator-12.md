# operator-12: Workers lost a cluster after two replacements

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** They tried only the original addresses.
- **Cause.** A client learned an address only as a leader hint.
- **Fix.** Each reply of the leader lists the members. A client adopts the list if it reached the leader at its listed address.
- **Test.** `LeaderTransportTest.clientFindsAMemberThatItsConfigurationLacks`.
