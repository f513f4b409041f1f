package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.TrialRunner.Trial;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.SchedulePack;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Shows the absence of several short schedules with one process start for each repeat, not one for
 * each repeat of each schedule. A fresh instance runs a {@link SchedulePack}: one schedule as it
 * is, then others on keys of their own, and last the failing case as a positive control.
 *
 * <p>A schedule is absent once it gave one trace on {@code repeatCount} different processes, at
 * least once as the first schedule of its process. A later schedule of a pack counts only if the
 * control reproduced after it. Whatever this does not decide is left to {@link AbsenceCheck}.
 */
final class PackedAbsenceCheck {
  /** {@code reproduction} comes from the first schedule of a pack, and ends the check. */
  record Result(@Nullable Recording reproduction, List<Schedule> undecided) {}

  /** A campaign's default maximum, which every target therefore accepts. */
  private static final int SESSION_LIMIT = 32;

  /** A schedule is undecided after this multiple of its repeats. */
  private static final int RUNS_PER_REPEAT = 4;

  /** Packing ends if the control reproduces less than once in this many packs. */
  private static final int PACKS_PER_CONTROL_HIT = 4;

  private final AnomalyMatcher matcher;
  private final Schedule control;
  private final int repeatCount;
  private final int packSize;
  private final List<Evidence> evidences;
  private @Nullable Recording reproduction;
  private int packCount;
  private int controlHitCount;

  private PackedAbsenceCheck(
      AnomalyMatcher matcher, Schedule control, List<Schedule> schedules, int repeatCount) {
    this.matcher = matcher;
    this.control = control;
    this.repeatCount = repeatCount;
    packSize = SESSION_LIMIT / SchedulePack.findHighestSession(control) - 1;
    evidences = schedules.stream().map(Evidence::new).toList();
  }

  /** Checks {@code schedules}, which use no other sessions than {@code control}. */
  static Result checkAbsence(
      TrialRunner runner,
      AnomalyMatcher matcher,
      Schedule control,
      List<Schedule> schedules,
      int repeatCount)
      throws InterruptedException {
    PackedAbsenceCheck check = new PackedAbsenceCheck(matcher, control, schedules, repeatCount);
    if (check.packSize > 1 && schedules.size() > 1) {
      runner.runTrials(check::chooseTrial);
    }
    return new Result(
        check.reproduction,
        check.evidences.stream()
            .filter(evidence -> !evidence.isAbsent())
            .sorted(Comparator.comparing(evidence -> !evidence.hasHit))
            .map(evidence -> evidence.schedule)
            .toList());
  }

  private @Nullable Trial chooseTrial() {
    if (reproduction != null || packCount >= PACKS_PER_CONTROL_HIT * (controlHitCount + 1)) {
      return null;
    }
    List<Evidence> members = new ArrayList<>();
    evidences.stream().filter(Evidence::needsFirstRun).findFirst().ifPresent(members::add);
    members.addAll(
        evidences.stream()
            .filter(evidence -> evidence.countMissingRuns() > 0 && !members.contains(evidence))
            .sorted(Comparator.comparingInt(Evidence::countMissingRuns).reversed())
            .limit((long) packSize - members.size())
            .toList());
    if (members.isEmpty()) {
      return null;
    }
    members.get(0).pendingFirstCount++;
    List<Schedule> schedules = new ArrayList<>();
    for (Evidence member : members) {
      member.pendingCount++;
      member.runCount++;
      schedules.add(member.schedule);
    }
    schedules.add(control);
    SchedulePack pack = new SchedulePack(schedules);
    return new Trial(
        pack.getSchedule(), ReplayMode.FRESH, replay -> acceptPack(members, pack, replay));
  }

  private void acceptPack(List<Evidence> members, SchedulePack pack, Replay replay) {
    boolean isControlled =
        pack.extractReplay(replay, members.size())
            .flatMap(part -> matcher.matchReplay(control, part))
            .isPresent();
    packCount++;
    controlHitCount += isControlled ? 1 : 0;
    members.get(0).pendingFirstCount--;
    for (int index = 0; index < members.size(); index++) {
      Evidence member = members.get(index);
      member.pendingCount--;
      Optional<Replay> part = pack.extractReplay(replay, index);
      if (part.isPresent()) {
        member.acceptReplay(part.get(), index == 0, isControlled);
      }
    }
  }

  /** The replays of one schedule. */
  private final class Evidence {
    final Schedule schedule;
    final TraceTally tally = new TraceTally();
    final LongSet firstTraces = new LongOpenHashSet();
    int runCount;
    int pendingCount;
    int pendingFirstCount;

    /** A hit on other keys is no reproduction, but the schedule then needs replays of its own. */
    boolean hasHit;

    Evidence(Schedule schedule) {
      this.schedule = schedule;
    }

    boolean isAbsent() {
      return !hasHit && tally.getModalCount() >= repeatCount && hasFirstRun();
    }

    boolean needsFirstRun() {
      return isOpen() && pendingFirstCount == 0 && !hasFirstRun();
    }

    int countMissingRuns() {
      return isOpen() ? repeatCount - tally.getModalCount() - pendingCount : 0;
    }

    private boolean isOpen() {
      return !hasHit && runCount < RUNS_PER_REPEAT * repeatCount;
    }

    private boolean hasFirstRun() {
      return firstTraces.longStream().anyMatch(tally::isModal);
    }

    void acceptReplay(Replay replay, boolean isFirst, boolean isControlled) {
      Optional<Recording> match = matcher.matchReplay(schedule, replay);
      if (match.isPresent()) {
        hasHit = true;
        reproduction = isFirst ? match.get() : reproduction;
      } else if (isFirst) {
        firstTraces.add(tally.addReplay(replay));
      } else if (isControlled) {
        tally.addReplay(replay);
      }
    }
  }
}
