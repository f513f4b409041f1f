# serial-run-exceeds-faulty-nodes: the check of an absence accused a correct build

- **Found by:** an independent model tester of the clients.
- **Symptom:** With `max_faulty_nodes: 1` and a store in memory, `replay` of a case with two outages exited with 1 on the fixed build.
- **Cause:** The serial run started all distinct faults of the schedule at once, and so killed both nodes.
- **Fix:** It repeats one distinct outage after the other, each with its recovery. A reduction keeps the waits of each remaining fault, so it merges no outages.
- **Test:** `SerialRunTest`.
- **Cost:** One recovery for each distinct outage, at most as many as the stored schedule has.
