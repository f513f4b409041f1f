package isofarm.shrinker.exchange;

import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.exchange.CaseReplayer.Run;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    Optional<String> positions = findKillPositions(schedule, weakest);
    if (positions.isPresent()) {
      return new Trigger.Damage(positions.get());
    } else if (serial.fails()) {
      return describeDamage(serial)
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
   * Returns the calls after which a kill gives the failure. If the case also fails once that work
   * has finished, those calls belong to another bug.
   */
  private Optional<String> findKillPositions(Schedule schedule, Schedule weakest)
      throws InterruptedException {
    Schedule serial = Overlaps.removeOverlaps(weakest);
    List<Schedule> positions = FaultForms.listKillPositions(serial);
    if (positions.isEmpty()) {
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
    String kills =
        runs.stream()
            .skip(controls.size())
            .filter(Run::fails)
            .map(run -> FaultForms.describeKill(run.schedule()))
            .collect(Collectors.joining(" or "));
    return kills.isEmpty() || runs.stream().limit(controls.size()).anyMatch(Run::fails)
        ? Optional.empty()
        : Optional.of(kills);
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
    return describeDamage(run)
        .filter(unused -> failure instanceof TargetFailure.Crash)
        .map(
            damage ->
                "%s, and then %s: %s"
                    .formatted(damage, failure.signature(), maskNumbers(lastLine)));
  }

  /** Returns the first damage of the last fault that has done any. */
  private static Optional<String> describeDamage(Run run) {
    return run.replay().steps().stream()
        .map(Step::effects)
        .flatMap(effects -> effects.stream().filter(DAMAGE.asMatchPredicate()).limit(1))
        .reduce((first, last) -> last)
        .map(effect -> "a fault that " + maskNumbers(effect));
  }

  private static String maskNumbers(String text) {
    return text.replaceAll("\\d+", "N");
  }
}
