package isofarm.shrinker;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.Reduction.Batch;
import isofarm.shrinker.Reduction.Hit;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Renaming;
import isofarm.shrinker.edit.Reordering;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.Units;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Makes a reduced schedule easier to read. A rewrite is kept only if it still fails, is smaller by
 * {@link CounterexampleOrder}, and still needs the steps that triggered the bug before.
 */
final class Simplifier {
  /** Longer schedules get only the rewrites that apply to all steps at once. */
  private static final int SHORT_STEP_COUNT = 120;

  /**
   * A key is irrelevant only if it can take each of these prefixes. One name could belong, by
   * chance, to the key set that triggers another bug.
   */
  static final List<String> PROBE_PREFIXES = List.of("q", "key-");

  private final Reduction reduction;

  Simplifier(Reduction reduction) {
    this.reduction = reduction;
  }

  /** Removes races, lock waits, pause points, sessions and context switches. */
  void simplifyInterleaving() throws InterruptedException {
    applyRewrite(Rewrites.removeRaces(reduction.getSchedule()));
    applyRewrite(Rewrites.resetForms(reduction.getSchedule()));
    removeWaits();
    if (!applyRewrite(
        Reordering.compactSessions(Reordering.serializeBystanders(reduction.getCurrent())))) {
      applyRewrite(Reordering.compactSessions(reduction.getSchedule()));
    }
    while (isShort() && mergeRuns()) {
      // Each merge removes at least one context switch.
    }
    applyRewrite(Reordering.renumberSessions(reduction.getSchedule()));
  }

  /** Removes the lock waits and pause points that only fix the order of statements. */
  private void removeWaits() throws InterruptedException {
    applyRewrite(Reordering.releaseAtReplies(reduction.getSchedule()));
    removeYields();
  }

  /** Shortens the keys and values on which the bug does not depend. */
  void simplifyNames() throws InterruptedException {
    if (!renameKeys(key -> true) && isShort()) {
      for (String key : Renaming.listKeys(reduction.getSchedule())) {
        renameKeys(key::equals);
      }
    }
    if (!applyRewrite(Renaming.renameValues(reduction.getSchedule(), write -> true)) && isShort()) {
      for (Request write : Renaming.listValueWrites(reduction.getSchedule())) {
        applyRewrite(Renaming.renameValues(reduction.getSchedule(), write::equals));
      }
    }
  }

  /** Returns whether the anomaly also occurs with other names for the {@code isSelected} keys. */
  boolean areKeysIrrelevant(Predicate<String> isSelected) throws InterruptedException {
    for (String prefix : PROBE_PREFIXES) {
      Optional<Recording> renamed =
          reduction.testPersistently(
              Renaming.renameKeys(reduction.getSchedule(), prefix, isSelected));
      if (renamed.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private boolean renameKeys(Predicate<String> isSelected) throws InterruptedException {
    Schedule renamed = Renaming.renameKeys(reduction.getSchedule(), "", isSelected);
    return !isSmaller(renamed) || (areKeysIrrelevant(isSelected) && applyRewrite(renamed));
  }

  private void removeYields() throws InterruptedException {
    if (listYieldingSessions().isEmpty()
        || applyRewrite(Rewrites.removeYields(reduction.getSchedule(), session -> true))
        || applyRewrite(Rewrites.removeYieldsLate(reduction.getSchedule()))) {
      return;
    }
    for (int yielding : listYieldingSessions()) {
      applyRewrite(Rewrites.removeYields(reduction.getSchedule(), session -> session == yielding));
    }
  }

  private List<Integer> listYieldingSessions() {
    return reduction.getSchedule().getSteps().stream()
        .filter(step -> step.request().verb() == Verb.YIELDS)
        .map(Step::session)
        .distinct()
        .toList();
  }

  private boolean mergeRuns() throws InterruptedException {
    List<Schedule> merges =
        Reordering.listRunMerges(reduction.getSchedule()).stream()
            .map(Reordering::compactSessions)
            .filter(this::isSmaller)
            .toList();
    while (!merges.isEmpty()) {
      Batch batch = reduction.testCandidates(merges, Function.identity(), 1);
      for (Hit hit : batch.hits()) {
        if (adoptRewrite(hit.recording())) {
          return true;
        }
      }
      merges = merges.subList(batch.testedCount(), merges.size());
    }
    return false;
  }

  private boolean applyRewrite(Schedule rewritten) throws InterruptedException {
    if (!isSmaller(rewritten)) {
      return false;
    }
    Optional<Recording> recording = reduction.testPersistently(rewritten);
    return recording.isPresent() && adoptRewrite(recording.get());
  }

  private boolean adoptRewrite(Recording recording) throws InterruptedException {
    if (!isSmaller(recording.schedule()) || hasAnotherCause(recording)) {
      return false;
    }
    reduction.adoptRecording(recording);
    return true;
  }

  /**
   * Returns whether {@code rewritten} fails without the trigger that the current recording needs,
   * which means that the rewrite reached a more common bug.
   */
  boolean hasAnotherCause(Recording rewritten) throws InterruptedException {
    IntList trigger = new Units(reduction.getCurrent()).listTriggerUnits();
    if (trigger.isEmpty()) {
      return false;
    }
    IntSet unit = IntSet.of(trigger.getInt(trigger.size() / 2));
    return reduction.testCandidate(rewritten.schedule().removeUnits(unit)).isPresent()
        && reduction.testPersistently(reduction.getSchedule().removeUnits(unit)).isEmpty();
  }

  private boolean isSmaller(Schedule candidate) {
    return CounterexampleOrder.isSmaller(candidate, reduction.getSchedule());
  }

  private boolean isShort() {
    return reduction.getSchedule().countSteps() <= SHORT_STEP_COUNT;
  }
}
