package isofarm.cli.verdict;

import isofarm.cli.verdict.Behavior.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nights of a sequence so far, one for each campaign, and the expectations that follow from
 * them.
 */
final class NightLog {
  private final List<Night> nights = new ArrayList<>();

  /** The indexes of the nights that were killed or starved. */
  private final Set<Integer> incompleteIndexes = new HashSet<>();

  void addNight(Night night, boolean hasVerdict) {
    if (!hasVerdict) {
      incompleteIndexes.add(nights.size());
    }
    nights.add(night);
  }

  int countNights() {
    return nights.size();
  }

  /**
   * Returns the verdict of a reliable case on a correct build: {@code fixed} for its first absence
   * since it failed, and {@code absent} afterwards. Both verdicts are returned only if a night that
   * may have ended before the retest, or masked its result, would have changed the expectation.
   */
  Set<String> predictVerdicts(int campaignNumber, Kind kind) {
    Set<String> expected = new HashSet<>(Set.of("fixed"));
    for (int index = campaignNumber; index < nights.size(); index++) {
      if (decidesRetests(index, kind)) {
        expected.clear();
      }
      expected.add(nights.get(index).hasKind(kind) ? "fixed" : "absent");
    }
    return expected;
  }

  /**
   * Returns whether an earlier night can have left a schedule of {@code kind} that only a lapse
   * decides: one of a nondeterministic build.
   */
  boolean mayNeedLapse(Kind kind) {
    return nights.stream().anyMatch(night -> night.hasKind(kind) && night.isNondeterministic());
  }

  /** Returns the permitted statuses of the next night's failing groups of {@code kind}. */
  Set<String> predictFailingStatuses(Kind kind) {
    Set<String> expected = new HashSet<>(Set.of("new"));
    boolean hasFailed = false;
    for (int index = 0; index < nights.size(); index++) {
      if (nights.get(index).hasKind(kind)) {
        hasFailed = true;
        if (!incompleteIndexes.contains(index)) {
          expected.add("still-failing");
        }
      } else if (hasFailed) {
        expected.add("regressed");
        if (decidesRetests(index, kind) && !mayNeedLapse(kind)) {
          expected.remove("still-failing");
        }
      }
    }
    return expected;
  }

  /**
   * Returns the permitted values of {@code muted} in {@code current}, for a group that was muted
   * during the night at {@code editIndex}. Another build with the bug may show a new variant, which
   * also ends the muting.
   */
  Set<Boolean> predictMuting(int editIndex, Night current, Kind kind, boolean hasFailingCase) {
    List<Night> sinceEdit = nights.subList(editIndex, nights.size());
    List<Behavior> mutedBehaviors = nights.get(editIndex - 1).behaviors();
    if (Stream.concat(sinceEdit.stream(), Stream.of(current))
        .dropWhile(night -> night.behaviors().equals(mutedBehaviors))
        .noneMatch(night -> night.hasKind(kind))) {
      return Set.of(true);
    }
    return hasFailingCase
            && sinceEdit.stream().anyMatch(night -> night.isCorrectExcept(Kind.CORRECT))
        ? Set.of(false)
        : Set.of(true, false);
  }

  private boolean decidesRetests(int index, Kind kind) {
    Night night = nights.get(index);
    return !incompleteIndexes.contains(index)
        && night.ending() == Night.Ending.DRAINED
        && night.isCorrectExcept(kind);
  }
}
