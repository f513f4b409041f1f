# core-17: A local write error counted as an outage

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** A worker with a full disk kept its seeds, and blamed the coordinator.
- **Cause.** The transport could not tell a failed write from a failed connection.
- **Fix.** `FileBodyReader` ends the call with the write error, and the worker reports a setup failure.
- **Test.** `LeaderTransportTest.localWriteErrorIsNoOutage`.
