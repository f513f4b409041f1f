package isofarm.shrinker.publication;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.config.TargetSpec;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.NodePermutation;
import isofarm.history.step.Request;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Trial;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests whether a sandboxed case of a cluster needs the commit of a probe, and then replaces its
 * probes by sleeps and transactions (journal/bug-probe-hides-step.md).
 */
final class ProbeReplacement {
  /** Two seeds for each rotation of a case with a role, since a failover has two winners. */
  private static final SequentialTest ROTATION_SEARCH = SequentialTest.forAbsence(0.8, 0.05);

  /** Three seeds for a case without a role. */
  private static final SequentialTest SEED_SEARCH = SequentialTest.forAbsence(0.65, 0.05);

  private static final SequentialTest SINGLE_REPLAY = SequentialTest.forAbsence(0.9, 0.2);

  private static final int MIN_SLEEP_MILLIS = 2_000;

  /** The default {@code statement_timeout}. A longer timeout does not come from a measurement. */
  private static final int MAX_SLEEP_MILLIS = 10_000;

  /** Like a probe, a transaction writes several keys, in order to reach several shards. */
  private static final int KEY_COUNT = 4;

  private static final String KEY_PREFIX = "added";

  private final SearchContext context;
  private final Recording minimal;

  ProbeReplacement(SearchContext context, Recording minimal) {
    this.context = context;
    this.minimal = minimal;
  }

  /**
   * Returns a failing recording without any probe, if it needs a transaction that the case lacks.
   * Only the added steps are reduced.
   */
  Optional<Recording> findExplicitForm() throws InterruptedException {
    Schedule schedule = minimal.schedule();
    // A hang or an error counts only once a probe has shown the recovery.
    if (!(minimal.failure() instanceof Anomaly)
        || !schedule.hasSeveralNodes()
        || !schedule.isShort()
        || schedule.hasPreemption()
        || SandboxSteps.findSeedAction(schedule.getSteps())
            .filter(seed -> !seed.skipsProbes())
            .isEmpty()
        || searchSeeds(replaceProbes(/* addsCommits= */ false)).isPresent()) {
      return Optional.empty();
    }
    Optional<Recording> explicit = searchSeeds(replaceProbes(/* addsCommits= */ true));
    if (explicit.isEmpty()) {
      return explicit;
    }
    // The sleeps go first, because they prolong every later replay.
    Recording current = removeUnits(explicit.get(), ProbeReplacement::listSleeps);
    current = removeUnits(current, each -> listAddedUnits(each, Unit.Kind.TRANSACTION));
    current = removeUnits(current, each -> listAddedUnits(each, Unit.Kind.OPERATION));
    return Optional.of(current).filter(this::replacesCase);
  }

  /**
   * Without a probe, no replay maps the case's leader to the actual one. That is the same node
   * under all seeds of one start, so each node takes the role in turn.
   */
  private Optional<Recording> searchSeeds(Schedule schedule) throws InterruptedException {
    if (!minimal.schedule().hasAction(Action.AwaitLeader.class::isInstance)) {
      return findHit(schedule, SEED_SEARCH);
    }
    TargetSpec target = context.evaluator().getTargetSpec();
    int nodeCount =
        target != null
            ? target.nodes()
            : Transactions.splitSteps(minimal.schedule().getSteps()).getFaults().getHighestNode();
    Optional<Recording> hit = Optional.empty();
    for (int offset = 0; offset < nodeCount && hit.isEmpty(); offset++) {
      List<Step> rotated =
          NodePermutation.renumberNodes(
              schedule.getSteps(), NodePermutation.createRotation(offset, nodeCount));
      hit = findHit(schedule.withSteps(rotated), ROTATION_SEARCH);
    }
    return hit;
  }

  /** Tries to remove all of the selected units but the first, and then each one. */
  private Recording removeUnits(Recording start, Function<Recording, List<Unit>> listUnits)
      throws InterruptedException {
    List<Unit> units = listUnits.apply(start);
    Recording current =
        units.size() > 2 ? tryRemoval(start, units.subList(1, units.size())) : start;
    for (int index = listUnits.apply(current).size() - 1; index >= 0; index--) {
      units = listUnits.apply(current);
      if (index < units.size()) {
        current = tryRemoval(current, List.of(units.get(index)));
      }
    }
    return current;
  }

  private Recording tryRemoval(Recording current, List<Unit> units) throws InterruptedException {
    return findHit(current.schedule().removeUnits(units), SINGLE_REPLAY).orElse(current);
  }

  private static List<Unit> listSleeps(Recording recording) {
    return UnitTree.listRoots(recording).stream()
        .filter(
            root ->
                recording.schedule().getStep(root.getFirstIndex()).action() instanceof Action.Sleep)
        .toList();
  }

  /** Returns whether {@code recording} has the case's failure and one of the added transactions. */
  boolean replacesCase(Recording recording) {
    return recording.failure().signature().equals(minimal.failure().signature())
        && !listAddedUnits(recording, Unit.Kind.TRANSACTION).isEmpty();
  }

  private static List<Unit> listAddedUnits(Recording recording, Unit.Kind kind) {
    return UnitTree.listUnits(recording).stream()
        .filter(unit -> unit.kind() == kind)
        .filter(
            unit ->
                unit.stepIndexes()
                    .intStream()
                    .mapToObj(recording.schedule()::getStep)
                    .anyMatch(
                        step ->
                            step.hasVerb(Verb.PUT)
                                && step.request().first().startsWith(KEY_PREFIX)))
        .toList();
  }

  private Optional<Recording> findHit(Schedule schedule, SequentialTest test)
      throws InterruptedException {
    FailureMatcher matcher = new FailureMatcher(context.model(), minimal, Criterion.SIGNATURE);
    return context
        .evaluator()
        .runTrial(new Trial(schedule, matcher, test, 0).countDisturbedMisses(1), ReplayMode.FRESH);
  }

  private Schedule replaceProbes(boolean addsCommits) {
    Schedule schedule = minimal.schedule();
    List<Integer> nodes =
        schedule.getSteps().stream()
            .map(Step::action)
            .flatMap(
                action ->
                    action instanceof Action.Connect connect
                        ? Stream.of(connect.node())
                        : action.listNodes().stream())
            .distinct()
            .sorted()
            .toList();
    ScheduleEditor editor = new ScheduleEditor(schedule);
    boolean followsFault = false;
    for (int index = 0; index < schedule.countSteps(); index++) {
      Action action = schedule.getStep(index).action();
      followsFault |= action.startsFault();
      boolean probesLeader =
          action instanceof Action.AwaitLeader || action instanceof Action.ProbeLeader;
      if (action instanceof Action.Seed seed) {
        editor.removeStep(index).insertAfter(index, createStep(0, seed.withoutProbes()));
        insertReplacement(editor, index, addsCommits ? nodes : List.of());
      } else if (action instanceof Action.AwaitRecovery || (probesLeader && followsFault)) {
        editor.removeStep(index);
        List<Integer> probed = probesLeader ? nodes : action.listNodes();
        insertReplacement(editor, index, addsCommits ? probed : List.of());
      } else if (probesLeader || action instanceof Action.Rotate) {
        editor.removeStep(index);
      }
    }
    return editor.buildSchedule();
  }

  /**
   * Stands for a probe's wait for an election or a recovery. The search gives its waits for a
   * failover a multiple of the measured time.
   */
  private Action createSleep() {
    return new Action.Sleep(
        minimal.schedule().getSteps().stream()
            .map(Step::action)
            .mapToInt(
                action ->
                    action instanceof Action.AwaitRecovery await
                        ? await.timeoutMillis()
                        : action instanceof Action.AwaitLeader leader ? leader.timeoutMillis() : 0)
            .filter(millis -> millis < MAX_SLEEP_MILLIS)
            .reduce(MIN_SLEEP_MILLIS, Math::max));
  }

  private void insertReplacement(ScheduleEditor editor, int index, List<Integer> nodes) {
    // One sleep serves consecutive probes.
    if (index == 0
        || !(minimal.schedule().getStep(index - 1).action() instanceof Action.AwaitRecovery)) {
      editor.insertAfter(index, createStep(0, createSleep()));
    }
    for (int node : nodes) {
      int session = editor.allocateSession();
      editor.insertAfter(index, createStep(session, new Action.Connect(node)));
      editor.insertAfter(index, createStep(session, context.begin()));
      IntStream.range(0, KEY_COUNT)
          .mapToObj(key -> new Request(Verb.PUT, KEY_PREFIX + (session * KEY_COUNT + key), "1"))
          .forEach(write -> editor.insertAfter(index, createStep(session, write)));
      editor.insertAfter(index, createStep(session, Request.COMMIT));
    }
  }
}
