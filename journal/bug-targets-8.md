# `rejoin: restart` killed the healthy node

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Two in-memory nodes with `max_faulty_nodes: 1` lost all data.
- **Cause:** `SplitNodes` broke a tie between the ends of a link by their order. It also counted only the links that were still uncovered, which could
  pick the healthy one of three nodes.
- **Fix:** It ranks nodes by all their stalled links, and then prefers one that had a fault of its own. Recording the node in the step would not have
  helped stored cases.
- **Test:** `FaultReplayTest.recoveryDoesNotRestartTheHealthyNode`.
