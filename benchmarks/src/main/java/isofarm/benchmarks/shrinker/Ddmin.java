package isofarm.benchmarks.shrinker;

import isofarm.checker.Checker;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Finding;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.edit.Schedule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The baseline: Zeller and Hildebrandt's ddmin over transactions and then operations, with one
 * accelerated replay for each test and no knowledge of the proof.
 */
final class Ddmin {
  private final Finding finding;
  private final Replayer replayer;
  private final long statementLimit;
  private Schedule schedule;
  private long statementCount;

  Ddmin(Finding finding, Replayer replayer, long statementLimit) {
    this.finding = finding;
    this.replayer = replayer;
    this.statementLimit = statementLimit;
    schedule = Schedule.fromSteps(finding.counterexample().steps());
  }

  /** Returns the reduced schedule, which is the best so far if the statement limit was reached. */
  List<Step> reduceFinding() {
    reduceUnits(listUnits(verb -> verb == Verb.BEGIN || verb == Verb.MAINTAIN));
    reduceUnits(listUnits(Verb::isOperation));
    return schedule.getSteps();
  }

  long getStatementCount() {
    return statementCount;
  }

  boolean isCapped() {
    return statementCount >= statementLimit;
  }

  private IntList listUnits(Predicate<Verb> isSelected) {
    IntList ids = new IntArrayList();
    for (int index = 0; index < schedule.countSteps(); index++) {
      if (isSelected.test(schedule.getVerb(index))) {
        ids.add(schedule.getId(index));
      }
    }
    return ids;
  }

  private void reduceUnits(IntList initialUnits) {
    IntList units = initialUnits;
    int granularity = 2;
    while (units.size() >= 2 && !isCapped()) {
      IntList subset = findFailingPart(units, granularity, /* isComplement= */ false);
      IntList complement =
          subset.isEmpty() && granularity > 2
              ? findFailingPart(units, granularity, /* isComplement= */ true)
              : IntList.of();
      if (!subset.isEmpty()) {
        units = subset;
        granularity = 2;
      } else if (!complement.isEmpty()) {
        units = complement;
        granularity--;
      } else if (granularity < units.size()) {
        granularity = Math.min(units.size(), 2 * granularity);
      } else {
        return;
      }
    }
  }

  /** Returns the first part, or complement of a part, that fails; empty if there is none. */
  private IntList findFailingPart(IntList units, int granularity, boolean isComplement) {
    for (long part = 0; part < granularity && !isCapped(); part++) {
      IntSet chunk =
          new IntOpenHashSet(
              units.subList(
                  (int) (part * units.size() / granularity),
                  (int) ((part + 1) * units.size() / granularity)));
      Schedule candidate =
          schedule.removeUnits(
              IntOpenHashSet.toSet(
                  units.intStream().filter(id -> chunk.contains(id) == isComplement)));
      if (testSchedule(candidate)) {
        schedule = candidate;
        return IntArrayList.toList(
            units.intStream().filter(id -> chunk.contains(id) != isComplement));
      }
    }
    return IntList.of();
  }

  private boolean testSchedule(Schedule candidate) {
    List<Step> history =
        replayer.replaySchedule(candidate.getSteps(), ReplayMode.ACCELERATED).join().steps();
    statementCount += history.size();
    String anomaly = finding.counterexample().anomaly().anomaly();
    return Checker.checkSteps(history, finding.origin().model()).anomalies().stream()
        .anyMatch(found -> found.anomaly().equals(anomaly));
  }
}
