# transfer-to-stalled-follower: a full leader never found a successor

- **Found by:** an independent model tester of the core.
- **Symptom:** Of five replicas, the leader's disk was full and a follower's had stalled. No upload was acknowledged.
- **Cause:** The leader always chose the first member that reported space. A follower whose log has stalled still does, and never catches up.
- **Fix:** Each attempt starts after the member of the previous one.
- **Test:** `LeadershipTransferTest`.
