package isofarm.history.step;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A short schedule with one race, and the number of times that it runs. The race is a run of {@link
 * Step#raced} steps and the step after them. Its first step is the <em>outer</em> statement, and
 * the others are <em>inner</em> statements, which run in order while the outer one is in progress.
 *
 * <p>As a schedule, a block is its steps followed by {@link Action.Repeat}.
 */
public record RaceBlock(List<Step> steps, Action.Repeat repeat) {
  /** Returns the block that {@code schedule} stands for, if it ends with {@link Action.Repeat}. */
  public static Optional<RaceBlock> fromSchedule(List<Step> schedule) {
    int lastIndex = schedule.size() - 1;
    return lastIndex >= 0 && schedule.get(lastIndex).action() instanceof Action.Repeat repeat
        ? Optional.of(new RaceBlock(schedule.subList(0, lastIndex), repeat))
        : Optional.empty();
  }

  public int count() {
    return repeat.count();
  }

  public int coreCount() {
    return repeat.cores();
  }

  public static boolean isRepeated(List<Step> schedule) {
    return fromSchedule(schedule).isPresent();
  }

  public RaceBlock withSteps(List<Step> newSteps) {
    return new RaceBlock(newSteps, repeat);
  }

  public List<Step> toSchedule() {
    return Stream.concat(steps.stream(), Stream.of(new Step(0, repeat, Reply.OK, 0))).toList();
  }

  /** Returns the steps of all repetitions, each with the replies of {@code steps}. */
  public List<Step> expandSteps() {
    List<Step> expanded = new ArrayList<>(steps);
    for (int index = 1; index < count(); index++) {
      KeyPrefix prefix = KeyPrefix.forRepetition(index);
      steps.forEach(step -> expanded.add(prefix.addToStep(step)));
    }
    return expanded;
  }

  /** A block without a race repeats a statement that fails by chance. */
  public boolean hasRace() {
    return findOuterIndex() < steps.size();
  }

  /** Returns the index of the outer statement, or the step count if no step races. */
  public int findOuterIndex() {
    return (int) steps.stream().takeWhile(step -> !step.raced()).count();
  }

  /** Returns the index that follows the last inner statement. */
  public int findRaceEnd() {
    int index = findOuterIndex();
    while (index < steps.size() && steps.get(index).raced()) {
      index++;
    }
    return Math.min(index + 1, steps.size());
  }

  /** Returns the outer statement and then the inner ones. */
  public List<Step> listRacingSteps() {
    return steps.subList(findOuterIndex(), findRaceEnd());
  }

  /** Returns the steps without their race: one order for each position of the outer statement. */
  public List<List<Step>> listSerialOrders() {
    List<List<Step>> orders = new ArrayList<>();
    for (int index = findOuterIndex(); index < findRaceEnd(); index++) {
      orders.add(moveRace(index, index + 1).steps());
    }
    return orders.isEmpty() ? List.of(steps) : orders;
  }

  /**
   * Returns this block with its outer statement moved forward to {@code outerIndex}, and with a
   * race that ends before {@code endIndex}.
   */
  public RaceBlock moveRace(int outerIndex, int endIndex) {
    List<Step> moved = new ArrayList<>(steps);
    Collections.rotate(moved.subList(findOuterIndex(), outerIndex + 1), -1);
    return withSteps(markRace(moved, outerIndex, endIndex));
  }

  /** Returns {@code steps} with one race, from {@code outerIndex} to before {@code endIndex}. */
  public static List<Step> markRace(List<Step> steps, int outerIndex, int endIndex) {
    return IntStream.range(0, steps.size())
        .mapToObj(
            index -> {
              Step step = steps.get(index);
              boolean isRaced = outerIndex <= index && index < endIndex - 1;
              return new Step(step.session(), step.action(), step.reply(), 0, isRaced, null);
            })
        .toList();
  }
}
