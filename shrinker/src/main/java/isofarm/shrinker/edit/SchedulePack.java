package isofarm.shrinker.edit;

import isofarm.execution.replay.Replay;
import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Several schedules, one after the other, as one schedule for one instance. The first is unchanged;
 * each other has sessions and a key range of its own.
 */
public final class SchedulePack {
  private final List<Schedule> parts;
  private final int sessionsPerPart;
  private final int[] startIndexes;
  private final Schedule schedule;

  public SchedulePack(List<Schedule> parts) {
    this.parts = parts;
    sessionsPerPart = parts.stream().mapToInt(SchedulePack::findHighestSession).max().orElse(1);
    startIndexes = new int[parts.size()];
    List<Step> steps = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      startIndexes[part] = steps.size();
      for (Step step : parts.get(part).getSteps()) {
        steps.add(
            new Step(
                step.session() + part * sessionsPerPart,
                getPrefix(part).addToRequest(step.request()),
                step.reply(),
                step.delay(),
                step.raced(),
                null));
      }
    }
    schedule = Schedule.fromSteps(steps);
  }

  public static int findHighestSession(Schedule schedule) {
    return schedule.getSteps().stream().mapToInt(Step::session).max().orElse(1);
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /**
   * Returns the steps of {@code replay} that belong to {@code part} as a replay of that part, or
   * nothing if the target failed, a connection was lost or the part overlapped another.
   */
  public Optional<Replay> extractReplay(Replay replay, int part) {
    List<Step> replayed = replay.steps();
    int[] indexes =
        IntStream.range(0, replayed.size())
            .filter(index -> (replayed.get(index).session() - 1) / sessionsPerPart == part)
            .toArray();
    if (indexes.length == 0 || replay.failure() != null) {
      return Optional.empty();
    }
    int lastIndex = indexes[indexes.length - 1];
    if (lastIndex - indexes[0] >= indexes.length) {
      return Optional.empty();
    }
    List<Step> steps = new ArrayList<>();
    int[] sourceIndexes = new int[indexes.length];
    for (int index : indexes) {
      Step step = replayed.get(index);
      if (index + step.delay() > lastIndex || step.reply().equals(Reply.CLOSED)) {
        return Optional.empty();
      }
      int packIndex = replay.sourceIndexes()[index];
      int sourceIndex = packIndex < 0 ? packIndex : packIndex - startIndexes[part];
      Request request =
          packIndex < 0 ? step.request() : parts.get(part).getSteps().get(sourceIndex).request();
      sourceIndexes[steps.size()] = sourceIndex;
      steps.add(
          new Step(
              step.session() - part * sessionsPerPart,
              request,
              getPrefix(part).removeFromReply(step.reply()),
              step.delay(),
              step.raced(),
              part == 0 ? step.sql() : null));
    }
    return Optional.of(new Replay(steps, sourceIndexes, -1, List.of(), true, replay.targetLog()));
  }

  private static KeyPrefix getPrefix(int part) {
    return part == 0 ? KeyPrefix.NONE : KeyPrefix.forRange(part);
  }
}
