# A node can react to a fault after its end

A disruption ends when each node has committed a probe. Two reactions of correct nodes come later, and were reported as crashes.

## A closed port

A follower sends a heartbeat every 50 ms, and closes its client port while it has no primary. After a reset of its links, it committed the probe on a new
connection. About 180 statements later its next heartbeat failed on the old one, and it closed the port for 0.3 s. One of six seeds had this. In virtual time far more
statements fit between a recovery and the next timer than natively, so the sandbox exposed a rule that was wrong in both modes.

| option | judgement |
| --- | --- |
| Wait for the target's timers before a recovery counts | Their length is unknown, and bugs of the first moments after a recovery would be out of reach. |
| Let the refusal start a new disruption | No step would end it, so a port that stays closed could pass. |
| Tolerate it for a time after the fault | A reduction that removes a sleep would change the verdict. |
| Once an instance has had a fault, wait for the port as long as for a recovery | Chosen. A port that closes briefly without a fault is still found by the runs without faults. |

## An exit

[Which failures may be excused](excused-failures.md) has since replaced this rule, and limited the tolerance of a closed port.

A node may end itself when it finds that its lease has expired or its watchdog was not served. The manual told the user to lower `statement_timeout`, which
does not help if the lease is shorter than any sensible timeout.

| option | judgement |
| --- | --- |
| Excuse every exit after a pause | Hides assertions that a pause provokes, which are what the fault is for. |
| Require a text that names a lease or a watchdog | Accuses a node that exits silently, or in its own words. |
| Restart the node and go on | Without `kill`, the campaign does not promise that commits survive a restart. |
| End the run, unless the signal or the text shows a defect | Chosen. The history up to the exit is still checked. |

Only the paused node is excused, only after a pause of 100 ms, and only until it has been seen alive later than the pause's length and one second after its
resumption: a node checks a timeout at least once within that timeout. Partitions and holds excuse no exit, since an exit at the loss of a peer is a common bug.

A defect that needs such a pause and exits with a plain code and no telling text makes the same calls as a watchdog, and passes.
