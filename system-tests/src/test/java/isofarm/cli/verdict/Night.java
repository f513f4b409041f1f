package isofarm.cli.verdict;

import static isofarm.cli.verdict.Behavior.drawBehavior;

import isofarm.cli.verdict.Behavior.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One {@code isofarm run} of a sequence.
 *
 * @param togglesMuting whether the user mutes all known groups, or unmutes them if any is muted
 */
record Night(List<Behavior> behaviors, String failOn, Ending ending, boolean togglesMuting) {
  enum Ending {
    DRAINED,
    /** The drain timeout expires at once, so findings can stay pending. */
    TIMED_OUT,
    /** SIGKILL ends the run after its first finding was stored. */
    KILLED
  }

  /**
   * A sequence has one anomaly and one target failure that come and go, so the type of a group's
   * failure identifies its bug.
   */
  static List<Night> drawSequence(long seed, int nightCount) {
    RandomGenerator random = new SplittableRandom(seed);
    Behavior anomaly = drawBehavior(Kind.ANOMALY, random);
    Behavior failure = drawBehavior(Kind.TARGET_FAILURE, random);
    Behavior mainBug = drawElement(random, List.of(anomaly, anomaly, failure));
    List<Night> nights = new ArrayList<>();
    for (int index = 0; index < nightCount; index++) {
      List<Behavior> behaviors = new ArrayList<>(List.of(drawBehavior(Kind.CORRECT, random)));
      behaviors.addAll(
          switch (index == 0 ? 0 : random.nextInt(10)) {
            case 0, 1, 2 -> List.of(mainBug);
            case 3 -> List.of(mainBug == anomaly ? failure : anomaly);
            case 4 -> List.of(anomaly, failure);
            case 5 -> List.of(drawBehavior(Kind.UNUSABLE, random));
            default -> List.<Behavior>of();
          });
      boolean hasBug = behaviors.contains(anomaly) || behaviors.contains(failure);
      nights.add(
          new Night(
              behaviors,
              drawElement(random, List.of("any", "any", "new,regressed", "new,regressed", "new")),
              hasBug && random.nextInt(3) == 0
                  ? drawElement(random, List.of(Ending.TIMED_OUT, Ending.KILLED))
                  : Ending.DRAINED,
              index > 0 && random.nextInt(5) == 0));
    }
    return nights;
  }

  private static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean hasKind(Kind kind) {
    return behaviors.stream().anyMatch(each -> each.kind == kind);
  }

  /** Returns whether a behavior of the build has a probability between 0 and 1. */
  boolean isNondeterministic() {
    return behaviors.stream().anyMatch(each -> each.setting.contains(" 0."));
  }

  /** Returns whether the build is correct apart from behaviors of {@code kind}. */
  boolean isCorrectExcept(Kind kind) {
    return behaviors.stream().allMatch(each -> each.kind == kind || each.kind == Kind.CORRECT);
  }
}
