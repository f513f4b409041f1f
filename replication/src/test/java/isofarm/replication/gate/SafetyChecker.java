package isofarm.replication.gate;

import isofarm.replication.gate.SimulatedMessage.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks election safety, leader completeness and state machine safety (Raft paper, figure 3). */
final class SafetyChecker {
  private final NavigableMap<Long, List<Entry>> logsAtElection = new TreeMap<>();
  private final List<Entry> committed = new ArrayList<>();
  private final List<Long> commitTerms = new ArrayList<>();

  void checkElection(long term, List<Entry> log) {
    if (logsAtElection.put(term, log) != null) {
      throw new GateSimulation.Violation("two leaders in term " + term);
    }
    for (int index = 0; index < committed.size(); index++) {
      if (commitTerms.get(index) < term) {
        requireEntry(term, log, index);
      }
    }
  }

  void checkCommit(long term, List<Entry> prefix) {
    for (int index = 0; index < prefix.size(); index++) {
      if (index == committed.size()) {
        recordCommit(term, prefix.get(index));
      } else if (!committed.get(index).equals(prefix.get(index))) {
        throw new GateSimulation.Violation("two different entries are committed at index " + index);
      }
    }
  }

  int countCommitted() {
    return committed.size();
  }

  private void recordCommit(long term, Entry entry) {
    committed.add(entry);
    commitTerms.add(term);
    logsAtElection
        .tailMap(term, false)
        .forEach((laterTerm, log) -> requireEntry(laterTerm, log, committed.size() - 1));
  }

  private void requireEntry(long term, List<Entry> log, int index) {
    if (index >= log.size() || !log.get(index).equals(committed.get(index))) {
      throw new GateSimulation.Violation(
          "the leader of term " + term + " lacks committed entry " + index);
    }
  }
}
