# late-port-closure: any earlier fault excused a closed port

- **Found by:** A model reviewer, by reading the code.
- **Symptom:** Once an instance had had a fault, its port could close for a minute at any later time.
- **Cause:** The rule had no end.
- **Fix:** The closure must begin within the timeout of a recovery after the recovery. A time limit had been rejected because removing a sleep changes the verdict, but a reduction then simply keeps the sleep.
- **Test:** `DelayedFaultEffectTest.portMayCloseOnlySoonAfterARecovery`
- **Cost:** None. Earlier closures are counted.
