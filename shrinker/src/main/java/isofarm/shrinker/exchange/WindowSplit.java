package isofarm.shrinker.exchange;

import isofarm.history.step.Action.Preempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Separates the windows of one statement. The schedule of one bug also fails in the window of any
 * other that needs the same steps, so only the range around the case's own point identifies it.
 */
final class WindowSplit {
  /** A window has gaps where the thread holds a lock that the other thread needs. */
  private static final int MAX_GAP_POINT_COUNT = 4;

  private WindowSplit() {}

  /**
   * Returns {@code window} without the failures outside the ranges of the case's own suspension or
   * held disk call. Returns nothing if a case without a point of its own, such as a raced one, is
   * left with several ranges, since it can have failed in any of them.
   *
   * @param points all points of the statement, in the order in which it first reaches them
   */
  static Optional<Window> selectOwnRange(Window window, List<Preempt> points, boolean hasDiskHold) {
    List<Set<String>> ranges = listRanges(window, points);
    List<Preempt> failing = window.listFailingPoints();
    Set<String> ownLocations =
        window.form().hasOwnPoint()
            ? findOwnLocation(window, ranges).stream().collect(Collectors.toSet())
            : failing.stream()
                .filter(point -> hasDiskHold && Window.getKind(point).equals("system_call"))
                .map(Preempt::location)
                .collect(Collectors.toSet());
    Predicate<Set<String>> isOwn = range -> range.stream().anyMatch(ownLocations::contains);
    List<Set<String>> ownRanges =
        ranges.stream().anyMatch(isOwn) ? ranges.stream().filter(isOwn).toList() : ranges;
    if (ownRanges.size() > 1 && !window.form().hasOwnPoint()) {
      return Optional.empty();
    }
    return Optional.of(
        window.excludeLocations(
            ranges.stream()
                .filter(range -> !ownRanges.contains(range))
                .flatMap(Set::stream)
                .collect(Collectors.toSet())));
  }

  /**
   * Returns the location of the case's own sample if it fails. A plain access has no position among
   * the points, so the failing point with the most common callers stands for it.
   */
  private static Optional<String> findOwnLocation(Window window, List<Set<String>> ranges) {
    Sample own = window.samples().get(0);
    Predicate<Preempt> hasRange =
        point -> ranges.stream().anyMatch(range -> range.contains(point.location()));
    if (!own.fails()) {
      return Optional.empty();
    }
    return (hasRange.test(own.point())
            ? Optional.of(own.point())
            : window.listFailingPoints().stream()
                .filter(hasRange)
                .max(
                    Comparator.comparingLong(
                        point ->
                            point.stack().stream().filter(own.point().stack()::contains).count())))
        .map(Preempt::location);
  }

  /** Returns the locations of each range, up to the passing points that end it. */
  private static List<Set<String>> listRanges(Window window, List<Preempt> points) {
    List<Preempt> failing = window.listFailingPoints();
    Set<String> failingLocations =
        window.samples().stream()
            .filter(Sample::fails)
            .map(sample -> sample.point().location())
            .collect(Collectors.toSet());
    // A point of another thread, or one at which more statements wait, does not end a window.
    Set<String> passingLocations =
        window.samples().stream()
            .filter(sample -> sample.waiterCount() <= window.countWaiters())
            .map(Sample::point)
            .filter(point -> point.background() == failing.get(0).background())
            .map(Preempt::location)
            .collect(Collectors.toSet());
    List<Set<String>> ranges = new ArrayList<>();
    int gapCount = MAX_GAP_POINT_COUNT + 1;
    for (String location :
        points.stream()
            .filter(point -> !point.isAtPlainAccess())
            .map(Preempt::location)
            .distinct()
            .toList()) {
      if (failingLocations.contains(location)) {
        if (gapCount > MAX_GAP_POINT_COUNT) {
          ranges.add(new HashSet<>());
        }
        gapCount = 0;
      } else if (passingLocations.contains(location)) {
        gapCount++;
      }
      if (gapCount <= MAX_GAP_POINT_COUNT) {
        ranges.get(ranges.size() - 1).add(location);
      }
    }
    return ranges;
  }
}
