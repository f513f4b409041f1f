package isofarm.search;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.RunEvidence;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Collects the evidence that costs too much for a whole run from a prefix of its steps. */
final class HistorySurvey {
  /** A tenth of a typical run. */
  private static final int SURVEYED_STEP_COUNT = 20_000;

  /** For each key, the last write of each committed transaction, by the index of its end. */
  private final Map<String, NavigableMap<Integer, Request>> versionsByKey = new HashMap<>();

  private final Map<Verb, RunEvidence.Visibility> visibilities = new EnumMap<>(Verb.class);

  private HistorySurvey() {}

  /** {@code anomalies} are those of all {@code steps}, under the campaign's model. */
  static RunEvidence surveySteps(List<Step> steps, List<Anomaly> anomalies) {
    List<Step> prefix = steps.subList(0, Math.min(steps.size(), SURVEYED_STEP_COUNT));
    Set<ConsistencyModel> candidates = EnumSet.allOf(ConsistencyModel.class);
    anomalies.forEach(
        anomaly -> candidates.removeIf(model -> model.implies(anomaly.weakestViolatedModel())));
    Set<ConsistencyModel> violatedModels = EnumSet.allOf(ConsistencyModel.class);
    violatedModels.removeAll(Checker.findSatisfiedModels(prefix, candidates));

    HistorySurvey survey = new HistorySurvey();
    List<Transaction> committed =
        Transactions.splitSteps(prefix).listTransactions().stream()
            .filter(Transaction::isCommitted)
            .toList();
    committed.forEach(survey::recordWrites);
    committed.forEach(survey::countReads);
    return new RunEvidence(Map.of(), List.copyOf(violatedModels), Map.of(), survey.visibilities);
  }

  private void recordWrites(Transaction writer) {
    for (Statement operation : writer.operations()) {
      if (operation.request().verb().isWrite()) {
        versionsByKey
            .computeIfAbsent(operation.request().first(), key -> new TreeMap<>())
            .put(writer.endIndex(), operation.request());
      }
    }
  }

  /** Counts the reads of keys whose latest write replaced a value before {@code reader} began. */
  private void countReads(Transaction reader) {
    for (Statement read : reader.operations()) {
      NavigableMap<Integer, Request> versions =
          read.request().verb() == Verb.GET ? versionsByKey.get(read.request().first()) : null;
      if (versions == null) {
        continue;
      }
      Map.Entry<Integer, Request> latest = versions.floorEntry(reader.endIndex());
      if (latest == null || latest.getKey() >= reader.id()) {
        continue;
      }
      Request write = latest.getValue();
      Request firstWrite = versions.firstEntry().getValue();
      boolean replacesValue =
          write.verb() == Verb.DELETE
              || (write.verb() == Verb.PUT && !write.second().equals(firstWrite.second()));
      if (replacesValue && firstWrite.verb() != Verb.DELETE) {
        boolean isStale =
            read.reply() instanceof Reply.Value value
                && (write.verb() == Verb.DELETE || !value.text().equals(write.second()));
        visibilities.merge(
            write.verb(),
            new RunEvidence.Visibility(1, isStale ? 1 : 0),
            RunEvidence.Visibility::addCounts);
      }
    }
  }
}
