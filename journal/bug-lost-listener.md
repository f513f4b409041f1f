# A node that lost its listener after a fault passed

- **Found by:** An independent model tester, with a store whose accept loop ends some commits after a restart.
- **Symptom:** Each new session was refused, and each refusal was excused as a [late reaction](delayed-fault-effects.md) to the fault. A replay ended without a failure.
  A native control waited one second for an exit at each refusal, and delayed a campaign of 12 s by minutes.
- **Cause:** Only the health check bounded the wait for the port, and it used its open connection, which still worked.
- **Fix:** After a node has refused a session outside a disruption, its health check also needs a new connection.
- **Test:** `DelayedFaultEffectTest.portThatStaysClosedBesideOpenConnectionsIsCrash`
