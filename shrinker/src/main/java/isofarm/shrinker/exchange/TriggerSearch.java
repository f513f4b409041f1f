package isofarm.shrinker.exchange;

import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Kill;
import isofarm.shrinker.exchange.CaseReplayer.Run;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the {@link Trigger} of a case, with the weakest fault that {@code target} allows. */
record TriggerSearch(CaseReplayer replayer, TargetSpec target) {
  /** The effects of a disk fault by which data misses the disk. */
  private static final Pattern DAMAGE = Pattern.compile("(lost|discarded|shortened|tore) .*");

  Trigger findTrigger(Schedule schedule) throws InterruptedException {
    Optional<Schedule> weakened =
        FaultForms.weakenToKill(schedule)
            .filter(each -> ActionSupport.findProblem(target, each.getSteps()).isEmpty());
    Schedule weakest = weakened.orElse(schedule);
    List<Run> runs =
        replayer.runSchedules(
            List.of(schedule, Overlaps.removeOverlaps(schedule), Overlaps.removeOverlaps(weakest)));
    Run own = runs.get(0);
    Run serial = runs.get(1);
    boolean needsDamage = !runs.get(2).fails();
    Optional<String> rejection =
        own.fails() && needsDamage ? describeRejection(own) : Optional.empty();
    if (rejection.isPresent()) {
      return new Trigger.Damage(rejection.get());
    }
    Optional<String> positions = findKillPositions(own, weakest, needsDamage);
    if (positions.isPresent()) {
      return new Trigger.Damage(positions.get());
    } else if (serial.fails()) {
      return describeDamage(serial, Integer.MAX_VALUE)
          .filter(unused -> needsDamage && isSpecific(schedule))
          .<Trigger>map(Trigger.Damage::new)
          .orElse(new Trigger.Serial());
    }
    WindowSearch search = new WindowSearch(replayer);
    List<Window> windows = weakened.isEmpty() ? List.of() : search.findWindows(weakest);
    windows = windows.isEmpty() ? search.findWindows(schedule) : windows;
    windows = windows.isEmpty() ? search.findRelocatedWindows(schedule) : windows;
    return windows.isEmpty()
        ? new Trigger.Unknown(
            own.fails() ? "has no window of a single suspension" : "does not fail on this build")
        : new Trigger.Race(windows, search.needsBackgroundWork(windows.get(0)));
  }

  /**
   * Returns the calls after which a kill gives the failure. They belong to another bug if the case
   * also fails once that work has finished, or if no kill can stand for its own fault.
   *
   * @param needsDamage whether {@code weakest} passes without its overlaps
   */
  private Optional<String> findKillPositions(Run original, Schedule weakest, boolean needsDamage)
      throws InterruptedException {
    Schedule schedule = original.schedule();
    Schedule serial = Overlaps.removeOverlaps(weakest);
    List<Schedule> positions = FaultForms.listKillPositions(serial);
    if (positions.isEmpty()) {
      return Optional.empty();
    }
    Schedule recorded = original.fails() ? Schedule.fromSteps(original.replay().steps()) : schedule;
    List<String> effects = recorded.getStep(FaultForms.findLastFault(recorded)).effects();
    // A power loss that drops only its own call equals a kill before that call.
    List<String> damages = effects.stream().filter(DAMAGE.asMatchPredicate()).toList();
    if (needsDamage
        && !damages.stream()
            .allMatch(damage -> effects.contains(damage.replaceFirst("lost", "occurred after")))
        && !replayer.runSchedules(List.of(weakest)).get(0).fails()) {
      return Optional.empty();
    }
    // A suspension that lasts until the kill keeps the work from finishing.
    Schedule own =
        Overlaps.isOpenAt(schedule, FaultForms.findLastFault(schedule))
            ? Overlaps.removeOverlaps(schedule)
            : schedule;
    List<Schedule> controls =
        Stream.of(serial, own).flatMap(each -> FaultForms.settleBeforeKill(each).stream()).toList();
    List<Run> runs =
        replayer.runSchedules(Stream.concat(controls.stream(), positions.stream()).toList());
    if (runs.stream().limit(controls.size()).anyMatch(Run::fails)) {
      return Optional.empty();
    }
    // A schedule fails at the calls of every bug of its work, so those of another kind do not
    // count.
    Optional<Kill.Output> ownOutput =
        FaultForms.findCountedOutput(schedule).filter(unused -> damages.isEmpty() || !needsDamage);
    List<Schedule> kills =
        runs.stream()
            .skip(controls.size())
            .filter(Run::fails)
            .map(Run::schedule)
            .filter(
                kill -> ownOutput.isEmpty() || FaultForms.findCountedOutput(kill).equals(ownOutput))
            .toList();
    return kills.stream().map(FaultForms::findCountedOutput).distinct().count() == 1
            && (ownOutput.isPresent() || !hasSeveralKillWindows(serial))
        ? Optional.of(
            kills.stream().map(FaultForms::describeKill).collect(Collectors.joining(" or ")))
        : Optional.empty();
  }

  /**
   * Returns whether kills fail in several separate ranges of the sleep's outputs. A fault at
   * another call than a deletion or renaming can then belong to a range without one.
   */
  private boolean hasSeveralKillWindows(Schedule serial) throws InterruptedException {
    List<Run> runs = replayer.runSchedules(FaultForms.listKillsAtAnyOutput(serial));
    return IntStream.range(0, runs.size())
            .filter(
                index -> runs.get(index).fails() && (index == 0 || !runs.get(index - 1).fails()))
            .count()
        > 1;
  }

  /** Every missing sync of a commit lets a power loss drop a write of the log. */
  private static boolean isSpecific(Schedule schedule) {
    int index = FaultForms.findLastFault(schedule);
    return index >= 0
        && (schedule.getStep(index).action() instanceof Action.DiskError
            || Overlaps.findLastSleep(schedule, schedule.countSteps() - 1) >= 0);
  }

  /** Describes a crash on damaged files, with the last line that the target has printed. */
  private Optional<String> describeRejection(Run run) {
    Failure failure = replayer.stored().failure();
    String lastLine = run.replay().targetLog().strip().lines().reduce("", (first, last) -> last);
    return describeDamage(run, 1)
        .filter(unused -> failure instanceof TargetFailure.Crash)
        .map(
            damage ->
                "%s, and then %s: %s"
                    .formatted(damage, failure.signature(), maskNumbers(lastLine)));
  }

  /** Returns the first {@code limit} kinds of damage of the last fault that has done any. */
  private static Optional<String> describeDamage(Run run, int limit) {
    return run.replay().steps().stream()
        .map(
            step ->
                step.effects().stream()
                    .filter(DAMAGE.asMatchPredicate())
                    .map(TriggerSearch::maskNumbers)
                    .distinct()
                    .limit(limit)
                    .collect(Collectors.joining(" and ")))
        .filter(damage -> !damage.isEmpty())
        .reduce((first, last) -> last)
        .map(damage -> "a fault that " + damage);
  }

  private static String maskNumbers(String text) {
    return text.replaceAll("\\d+", "N");
  }
}
