# run-overrun: A run exceeds its time limit by more than 5 s (open)

- **Found by** the nights of [time-account](time-account.md).
- **Symptom.** Of 44,113 runs in the workers' logs, three ended 7.9, 10.4 and 10.9 s late. The next was 4.3 s late. The overrun of 20 s in a flood is not in those logs.
- **Cause.** Not proved. All three were native runs of the second engine without races or faults, and the delays fit its `statement_timeout` of 10 s. A run waits that long for a blocked statement, and in
  the audit of a missing write. 43 native runs of 15,000 operations on that engine, three of them with those seeds but other parameters, did not show it.
- **Why it stays.** Both waits decide whether the target has failed, as do the controls of a crash. Ending them at the limit would drop that failure.
- **Test.** None. The delay has not been reproduced, and a wait that decides a failure is intended.
