# A zeroed sector on a majority looks like an interrupted append

**Found by** reading the journal of [power-loss-reordered-tail](bug-power-loss-reordered-tail.md). Not fixed, and outside the promise.

**Symptom.** All replicas lose power, and the media of a majority also zero an acknowledged sector at the end of the log, whose applied index is stale. The entries from there on are truncated without a warning.

**Why a minority cannot lose data this way.** The gate takes every start without a confirmed stop record for a possible rollback, whatever `LogRepair` has found. A replica that
has truncated its tail therefore votes only after it has caught up with an open majority, or in a cold start with all members, in which the newest log wins. An acknowledged entry
is on a majority, so if only a minority is damaged, one intact copy takes part in either. A single replica syncs its commit index before it acknowledges, and refuses to open.

**Why a majority cannot be told apart.** Take the last acknowledged entry. With its sectors zeroed, the disk has exactly the bytes that it had just before that append, when the same power loss
would have been harmless. No rule that reads the log can separate the two.

| option | judgement |
|---|---|
| Treat every zero sector before a valid entry as damage | The rule before power-loss-reordered-tail: an ordinary power loss then needs an operator. It still misses the last entry. |
| Preallocate with another pattern | Ratis ends a segment at zeros, both when it writes and when it reads. |
| Sync a commit index in another sector before each acknowledgement | A second `fsync` for each commit, and it only detects the loss, unless the medium zeroes that sector too. |

The brief promises survival of a minority's crash or partition, so none was built.
