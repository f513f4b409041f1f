package isofarm.shrinker.schedule;

import isofarm.history.step.Action;
import isofarm.history.step.DiskLoss;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Edits of the steps that count calls, and of what a power loss drops. */
public final class DiskFaultEdits {
  /** A statement makes few calls, so few counts are tried before each. */
  private static final int COUNTS_PER_STATEMENT = 4;

  private static final int MAX_STATEMENT_COUNT = 4;

  /** A given damage of one file's latest write has about every fifth seed. */
  private static final int LOSS_SEED_COUNT = 16;

  private static final int MAX_LOSS_COUNT = 32;

  private DiskFaultEdits() {}

  /** Returns a measure that each of these edits reduces, most significant element first. */
  static long[] measureFaults(List<Step> steps) {
    long[] sizes = new long[4];
    for (Step step : steps) {
      if (step.action() instanceof Action.Kill kill) {
        List<Integer> numbers = kill.loss().changeNumbers();
        sizes[0] += kill.afterOutputCount();
        sizes[2] += numbers.isEmpty() ? DiskLoss.MAX_CHANGE_NUMBER + 1 : numbers.size();
        sizes[3] += Integer.signum(kill.loss().seed());
      } else if (step.action() instanceof Action.DiskError error) {
        sizes[0] += error.afterCallCount();
        sizes[1] += error.callCount() == 1 ? 0 : 1;
      }
    }
    return sizes;
  }

  /**
   * Returns simpler forms of the step at {@code index}, simplest first. A step that counts few
   * calls lets the statements that made the others be removed.
   */
  public static List<Schedule> listSimplerForms(Schedule schedule, int index) {
    List<Schedule> forms = new ArrayList<>();
    Action action = schedule.getStep(index).action();
    if (action instanceof Action.Kill kill) {
      if (kill.afterOutputCount() > 0) {
        forms.add(
            moveStep(
                schedule,
                index,
                kill.withOutputCount(kill.countedOutput(), 0),
                findEnd(schedule, index)));
        addLaterForms(
            forms,
            schedule,
            index,
            1,
            kill.afterOutputCount(),
            count -> kill.withOutputCount(kill.countedOutput(), count));
      }
      if (kill.loss().seed() != 0) {
        forms.add(setLoss(schedule, index, new DiskLoss(0, kill.loss().changeNumbers())));
      }
    } else if (action instanceof Action.DiskError error) {
      forms.addAll(listFormsWithoutError(schedule, index));
      addLaterForms(
          forms,
          schedule,
          index,
          0,
          error.afterCallCount(),
          count -> new Action.DiskError(error.node(), error.kind(), count, error.callCount()));
      if (error.callCount() != 1) {
        Action single = new Action.DiskError(error.node(), error.kind(), error.afterCallCount(), 1);
        forms.add(moveStep(schedule, index, single, index));
      }
    }
    return forms;
  }

  /**
   * An error may serve only to stop the node inside a commit, which the kill after it can do too.
   */
  private static List<Schedule> listFormsWithoutError(Schedule schedule, int index) {
    int endIndex = findEnd(schedule, index);
    if (endIndex == schedule.countSteps()
        || !(schedule.getStep(endIndex).action() instanceof Action.Kill kill)) {
      return List.of();
    }
    Schedule rest =
        schedule.selectSteps(
            IntStream.range(0, schedule.countSteps()).filter(each -> each != endIndex).toArray());
    return IntStream.rangeClosed(1, COUNTS_PER_STATEMENT)
        .mapToObj(
            count ->
                moveStep(rest, index, kill.withOutputCount(Action.Kill.Output.ANY, count), index))
        .toList();
  }

  /**
   * Adds the fault before each of the last statements that it affects, with counts in the range.
   */
  private static void addLaterForms(
      List<Schedule> forms,
      Schedule schedule,
      int index,
      int minCount,
      int countLimit,
      IntFunction<Action> createFault) {
    List<Integer> destinations = new ArrayList<>();
    for (int later = index + 1, end = findEnd(schedule, index); later < end; later++) {
      Step step = schedule.getStep(later);
      if (step.hasVerb(Verb.COMMIT) || step.hasVerb(Verb.MAINTAIN)) {
        destinations.add(0, later);
        if (step.reply().equals(Reply.CLOSED)) {
          break;
        }
      }
    }
    for (int destination : destinations.stream().limit(MAX_STATEMENT_COUNT).toList()) {
      for (int count = minCount;
          count < Math.min(countLimit, minCount + COUNTS_PER_STATEMENT);
          count++) {
        forms.add(moveStep(schedule, index, createFault.apply(count), destination));
      }
    }
  }

  /**
   * Returns the index of the next step that restarts or kills the node of the step at {@code
   * index}.
   */
  private static int findEnd(Schedule schedule, int index) {
    List<Integer> nodes = schedule.getStep(index).action().listNodes();
    for (int later = index + 1; later < schedule.countSteps(); later++) {
      Action action = schedule.getStep(later).action();
      if (action.listNodes().equals(nodes)
          && (action instanceof Action.Start
              || action instanceof Action.Kill
              || action instanceof Action.RepairDisk)) {
        return later;
      }
    }
    return schedule.countSteps();
  }

  /**
   * Returns {@code schedule} with other losses in one of its last power losses. Another build can
   * have other unsynced changes, so the stored numbers may name other ones there.
   */
  public static List<Schedule> listOtherLosses(Schedule schedule) {
    List<Schedule> schedules = new ArrayList<>();
    for (int index = schedule.countSteps() - 1;
        index >= 0 && schedules.size() < MAX_LOSS_COUNT;
        index--) {
      Step step = schedule.getStep(index);
      // Only the sandbox reports effects, and only there can a loss have a seed.
      if (step.action() instanceof Action.Kill kill
          && kill.losesPower()
          && !step.effects().isEmpty()) {
        for (int seed :
            IntStream.concat(IntStream.of(kill.loss().seed()), IntStream.range(0, LOSS_SEED_COUNT))
                .distinct()
                .toArray()) {
          schedules.add(setLoss(schedule, index, new DiskLoss(seed, List.of())));
        }
      }
    }
    return schedules;
  }

  /** Returns at which further call or message the fault of {@code step} begins, from 1; else 0. */
  public static int getCallPosition(Step step) {
    if (step.action() instanceof Action.DiskError error) {
      return error.afterCallCount() + 1;
    } else if (step.action() instanceof Action.DiskHold hold && !step.effects().isEmpty()) {
      return hold.afterCallCount() + 1;
    } else if (step.action() instanceof Action.Stall stall) {
      return stall.afterMessageCount() + 1;
    }
    return step.action() instanceof Action.Kill kill ? kill.afterOutputCount() : 0;
  }

  /** Requires a step with a {@link #getCallPosition}. A power loss then drops any change. */
  public static Schedule setCallPosition(Schedule schedule, int index, int position) {
    Action action = schedule.getStep(index).action();
    if (action instanceof Action.DiskError error) {
      action = new Action.DiskError(error.node(), error.kind(), position - 1, error.callCount());
    } else if (action instanceof Action.HoldWrite hold) {
      action = new Action.HoldWrite(hold.node(), position - 1, hold.callCount());
    } else if (action instanceof Action.HoldSync hold) {
      action = new Action.HoldSync(hold.node(), position - 1, hold.callCount());
    } else if (action instanceof Action.Stall stall) {
      action = new Action.Stall(stall.from(), stall.to(), position - 1, stall.holdsOneMessage());
    } else if (action instanceof Action.Kill kill) {
      action =
          kill.withOutputCount(kill.countedOutput(), position)
              .withLoss(new DiskLoss(kill.loss().seed(), List.of()));
    }
    return moveStep(schedule, index, action, index);
  }

  /** Requires a power loss at {@code index}. */
  public static Schedule setLoss(Schedule schedule, int index, DiskLoss loss) {
    Action.Kill kill = (Action.Kill) schedule.getStep(index).action();
    return moveStep(schedule, index, kill.withLoss(loss), index);
  }

  /** Replaces the step at {@code index} by {@code action} before {@code destinationIndex}. */
  private static Schedule moveStep(
      Schedule schedule, int index, Action action, int destinationIndex) {
    Schedule.Builder builder = schedule.createBuilder();
    for (int each = 0; each <= schedule.countSteps(); each++) {
      if (each == destinationIndex) {
        builder.replaceStep(index, ScheduleEditor.createStep(0, action));
      }
      if (each != index && each < schedule.countSteps()) {
        builder.copyStep(each);
      }
    }
    return builder.build();
  }
}
