# A report says only what was shown

## A loss was titled "stale read"

Under a real-time model, the first read that lacks a write is an anomaly, so runs skip the audit that proves a loss. A store that dropped a
commit at a power loss was "stale read; needs a power-loss", and the summary said that `strong-session-serializable` held.

| option | verdict |
| --- | --- |
| audit in every run | rejected: 12 s for each run, and the finding shrinks back to the stale read, since 1-minimality removes the quiet period |
| call every stale read after a recovery a loss | rejected: a lagging replica looks the same |
| extend the classified schedule with a later write, a quiet period and two reads | chosen |

The experiment first replays without waiting, which settles a stale read that ends by itself. It then waits 2 s, and 10 s only if the later
write is missing too. Its result is kept for each key and variant. The key does not change, so no stored group moves.
The report finds the violated model by a fixed sentence of the group's description, because a group has no other field that a classification fills.

## "Needs a kill" without a test

A reduction with faults tries each removal once, since replays are costly, and the classifier trusted it. A fault that was needed only beside a
step that went later therefore stayed, and named the group. Both now try the removal of all faults, of each kind and of each outage on their final schedule.
A failure that is too rare for experiments keeps its key, but its title says "seen with".

The reduction also tests removals against the anomaly, whereas the title names a phenomenon, which may occur without the fault. The classifier's removals use the phenomenon.
That alone could file a bug of recovery under a plain bug whose phenomenon comes earlier in the same steps, so a phenomenon that needs the faults now goes first.

The report came from Badger, whose scan also reads the first key beyond its range, so that removals there are not monotonic. The previous release gave the
false group in 1 of about 25 campaigns on 2 to 12 slots: "missed read conflict; needs a kill, a second fault after the recovery, the task compact, the task flush and a scan",
for a read skew of 4 operations. That campaign's directory was not kept, and its seed did not repeat it, so the cause was read from the code. A first test, with one
obstacle that the kill hides, passed without the fix, because the calibration of the test allows one more round of removals.

## Probes that a case needs

With `last-id-reused`, a node must commit before its restart. A 1-minimal case had no such commit. The first guess was the leader probe, but the
probe at the start of a cluster suffices too, and so does that of `await-recovery`. The exported script sent none of them. It reproduced one
such case only because its second run writes a marker through node 1.

| option | verdict |
| --- | --- |
| probes that only read | rejected: a node without a quorum may serve reads, and the leader is recognized by the data that it replicates |
| write the probes into every case as transactions | rejected: most cases do not need them, so none would be 1-minimal |
| replay each finished case without probes, and add explicit commits until it fails | the complete fix, not built. It needs instances that start without a probe, a step that says so, and minimality checks in that mode. Without the leader probe, a miss is also ambiguous: a case that needs a role hits in a third of the replays |
| show the probes, and send them from the script | chosen for now |

The case's page and script now contain everything that a replay sends. Whether a failure needs a probe's commit is still not tested, which is a known issue.

## Roles

A column named its node's role at step 0. It now has the role at the session's first request. After a fault of the leader, no role is shown
until a step records the new one; before, the killed node was still "the leader".
