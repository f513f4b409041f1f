# An idle connection hid a hang

- **Found by:** an independent model tester of the clients
- **Symptom:** A campaign with a pooled `client_command` exited 0 on a target that hung in every run.
- **Cause:** That of clients-13. Also, a run ended at its time limit without a look at outstanding statements.
- **Fix:** `StallTimer`. At the time limit, the proxy rolls back idle transactions and awaits the outstanding statements.
- **Test:** `ProxyVerdictIT.idleClientDoesNotHideHang` and `signalDoesNotHideHangBesideOpenTransaction`
- **Cost:** None.
