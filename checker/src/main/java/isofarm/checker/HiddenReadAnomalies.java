package isofarm.checker;

import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.inference.Violation;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Proof;
import isofarm.history.table.HiddenRead;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Judges the {@link HiddenRead}s. An engine need not protect them, so each may have seen any
 * version of other transactions. It must still reflect its own transaction's writes, and repeat a
 * read of the key's only version.
 */
record HiddenReadAnomalies(History history, KeyAccesses keys, ConsistencyModel model) {
  List<Anomaly> findAnomalies() {
    List<Anomaly> anomalies = new ArrayList<>();
    for (HiddenRead hidden : history.listHiddenReads()) {
      if (hidden.premise().verb().isWrite()) {
        anomalies.add(createAnomaly(Violation.INTERNAL, hidden));
      } else if (mustRepeatPremise(hidden)) {
        anomalies.add(createAnomaly(Violation.CHANGED_REREAD, hidden));
      }
    }
    return anomalies;
  }

  private boolean mustRepeatPremise(HiddenRead hidden) {
    int reader = history.findTransaction(hidden.transaction().id());
    ConsistencyModel own = history.getOwnModel(reader);
    if (!ModelRules.forModel(own == null ? model : model.findCommonModel(own)).repeatsReads()) {
      return false;
    }
    // A premise that ROLLBACKTO undid is no access.
    return IntStream.range(history.getAccessStart(reader), history.getAccessEnd(reader))
        .filter(access -> history.getOperation(access) == hidden.premise().operation())
        .filter(access -> history.describeAccess(access).equals(hidden.premise()))
        .anyMatch(premise -> hasOneOtherWriter(history.getKey(premise), reader));
  }

  /** Counts the aborted writers too, whose outcome a prefix of the history may lack. */
  private boolean hasOneOtherWriter(int key, int reader) {
    return IntStream.range(keys.getStart(key), keys.getEnd(key))
            .map(keys::getAccess)
            .filter(access -> history.getVerb(access).isWrite())
            .map(history::getTransaction)
            .takeWhile(writer -> history.getStartPosition(writer) <= history.getEndPosition(reader))
            .filter(writer -> writer != reader)
            .distinct()
            .limit(2)
            .count()
        == 1;
  }

  private Anomaly createAnomaly(Violation violation, HiddenRead hidden) {
    ConsistencyModel weakest = violation.getWeakestViolatedModel();
    return new Anomaly(
        violation.getName(),
        violation.getAdyaClass(),
        violation.getName(),
        model.implies(weakest) ? weakest : model,
        new Proof(List.of(), List.of(hidden.premise(), hidden.read())));
  }
}
