package isofarm.execution.replay;

import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.SourceFrame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.StackSimilarity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The points at which one step could suspend a thread, in the order in which it reaches them. */
record Survey(List<Point> points) {
  /** The later hits of one location and stack, as in a loop, add little to the first ones. */
  private static final int MAX_SIMILAR_COUNT = 4;

  record Point(Hit hit, List<SourceFrame> stack) {
    Preempt toPreempt(int id, int frameIndex) {
      return new Preempt(id, hit.location(), hit.hitCount(), !hit.isClientThread(), stack)
          .withFrameIndex(frameIndex);
    }
  }

  /** Returns the point that {@code preempt} asks for. It is never reached if there is none. */
  Preempt choosePoint(Preempt preempt) {
    Optional<Preempt> point =
        switch (preempt.move()) {
          case NONE, SIMILAR -> findSimilarPoint(preempt);
          case BEFORE_CALL -> findPointOutsideCall(preempt, -1);
          case AFTER_CALL -> findPointOutsideCall(preempt, 1);
          case CLIENT -> findClientPoint(preempt);
          case BLOCKING -> findBlockingPoint(preempt);
        };
    return point.orElseGet(preempt::asMissed);
  }

  private Optional<Preempt> findSimilarPoint(Preempt preempt) {
    List<Point> ranked = rankPoints(preempt);
    int index = Math.max(0, preempt.rank() - 1);
    return ranked.isEmpty() || (index >= ranked.size() && preempt.move() == Preempt.Move.SIMILAR)
        ? Optional.empty()
        : Optional.of(movePreemption(preempt, ranked.get(index % ranked.size())));
  }

  /**
   * Returns {@code preempt} at each point, the most similar first. Plain accesses are many, so
   * those of other functions follow all other points.
   */
  List<Preempt> listSimilarPoints(Preempt preempt) {
    return rankPoints(preempt).stream().map(point -> movePreemption(preempt, point)).toList();
  }

  /** Returns the survey of the {@code count} points that are most similar to {@code preempt}. */
  Survey keepSimilarPoints(Preempt preempt, int count) {
    return new Survey(rankPoints(preempt).stream().limit(count).toList());
  }

  private List<Point> rankPoints(Preempt preempt) {
    record RankedPoint(Point point, boolean isMinor, double similarity, int difference) {}
    String innermost = preempt.stack().isEmpty() ? "" : preempt.stack().get(0).function();
    Map<List<?>, Integer> counts = new HashMap<>();
    Map<List<SourceFrame>, Double> similarities = new HashMap<>();
    return points.stream()
        .filter(
            point ->
                counts.merge(List.of(point.hit.location(), point.stack), 1, Integer::sum)
                    <= Math.max(MAX_SIMILAR_COUNT, preempt.hitCount()))
        .map(
            point ->
                new RankedPoint(
                    point,
                    point.hit.kind() == SiteKind.SHARED_ACCESS
                        && point.stack.stream()
                            .noneMatch(frame -> frame.function().equals(innermost)),
                    similarities.computeIfAbsent(
                        point.stack,
                        stack -> StackSimilarity.computeSimilarity(preempt.stack(), stack)),
                    2 * Math.abs(point.hit.hitCount() - preempt.hitCount())
                        + (haveOneKind(point.hit.location(), preempt.location()) ? 0 : 1)))
        .sorted(
            Comparator.comparing(RankedPoint::isMinor)
                .thenComparingDouble(each -> -each.similarity)
                .thenComparingInt(RankedPoint::difference))
        .map(RankedPoint::point)
        .toList();
  }

  private static Preempt movePreemption(Preempt preempt, Point point) {
    List<String> functions = point.stack.stream().map(PreemptionSteps::nameFrame).toList();
    int frameIndex =
        preempt.frameIndex() == 0 ? 0 : functions.indexOf(PreemptionSteps.nameFunction(preempt));
    return point.toPreempt(preempt.id(), Math.max(0, frameIndex));
  }

  /** The points before and after an atomic instruction have one stack. */
  private static boolean haveOneKind(String firstLocation, String secondLocation) {
    return firstLocation.regionMatches(0, secondLocation, 0, secondLocation.indexOf(':') + 1);
  }

  /**
   * Returns the nearest point of the thread, in {@code direction}, outside the call that names
   * {@code preempt}. It is named by the innermost call that contains both. A positive rank counts
   * the further points, except plain accesses.
   */
  private Optional<Preempt> findPointOutsideCall(Preempt preempt, int direction) {
    // A survey has only the plain accesses that its own process has seen racing, so the most
    // similar point stands for the time of another one.
    boolean isUnlisted = findIndex(preempt) < 0 && preempt.isAtPlainAccess();
    int startIndex =
        isUnlisted
            ? listSimilarPoints(preempt).stream().findFirst().map(this::findIndex).orElse(-1)
            : findIndex(preempt);
    if (startIndex < 0) {
      return Optional.empty();
    }
    Point start = points.get(startIndex);
    List<SourceFrame> stack = isUnlisted ? preempt.stack() : start.stack;
    int ownIndex = PreemptionSteps.findOwnFrameIndex(preempt);
    int skippedCount = 0;
    for (int index = isUnlisted ? startIndex : startIndex + direction;
        0 <= index && index < points.size();
        index += direction) {
      Point point = points.get(index);
      if (point.hit.threadId() != start.hit.threadId()
          || (skippedCount > 0 && point.hit.kind() == SiteKind.SHARED_ACCESS)) {
        continue;
      }
      CommonCall call = findCommonCall(stack, point.stack);
      if (call == null) {
        // The stacks do not reach their common call, so the earliest point is the name.
        return direction > 0 || preempt.rank() > 0
            ? Optional.empty()
            : Optional.of(point.toPreempt(preempt.id(), 0));
      } else if (call.firstIndex > ownIndex && skippedCount++ == preempt.rank()) {
        return Optional.of(point.toPreempt(preempt.id(), call.secondIndex));
      }
    }
    return Optional.empty();
  }

  /** Returns -1 if the step has not reached the point of {@code preempt}. */
  private int findIndex(Preempt preempt) {
    int index = points.size() - 1;
    while (index >= 0
        && !(points.get(index).hit.location().equals(preempt.location())
            && points.get(index).hit.hitCount() == preempt.hitCount())) {
      index--;
    }
    return index;
  }

  /** The ranks count backwards from the point of {@code preempt}. */
  private Optional<Preempt> findClientPoint(Preempt preempt) {
    List<Point> earlier =
        points.stream()
            .limit(Math.max(0, findIndex(preempt)))
            .filter(
                point ->
                    point.hit.isClientThread()
                        && point.hit.kind() != SiteKind.SHARED_ACCESS
                        && point.hit.kind() != SiteKind.AFTER_ATOMIC)
            .toList();
    int index = earlier.size() - preempt.rank();
    return index < 0 || index >= earlier.size()
        ? Optional.empty()
        : Optional.of(earlier.get(index).toPreempt(preempt.id(), 0));
  }

  /** Only the first point of an acquisition is also reached if the lock is free. */
  private Optional<Preempt> findBlockingPoint(Preempt preempt) {
    // A thread that only reads the request starts before the one that executes it.
    long threadId =
        points.stream()
            .filter(point -> point.hit.isClientThread())
            .mapToLong(point -> point.hit.threadId())
            .distinct()
            .reduce(-1, (earlier, later) -> later);
    List<Preempt> own =
        points.stream()
            .filter(
                point ->
                    point.hit.threadId() == threadId && point.hit.kind() != SiteKind.SHARED_ACCESS)
            .map(point -> point.toPreempt(preempt.id(), 0))
            .toList();
    int index = own.size() - 1;
    while (index > 0 && listOwnFrames(own.get(index - 1)).equals(listOwnFrames(own.get(index)))) {
      index--;
    }
    return index < 0 ? Optional.empty() : Optional.of(own.get(index));
  }

  private static List<SourceFrame> listOwnFrames(Preempt preempt) {
    return preempt
        .stack()
        .subList(PreemptionSteps.findOwnFrameIndex(preempt), preempt.stack().size());
  }

  /** The frames of one call in two stacks. */
  private record CommonCall(int firstIndex, int secondIndex) {}

  /**
   * Returns the innermost call that both stacks are in. A deep stack lacks its outermost frames, so
   * the callers are compared only as far as both have them.
   */
  private static @Nullable CommonCall findCommonCall(
      List<SourceFrame> first, List<SourceFrame> second) {
    for (int firstIndex = 0; firstIndex < first.size(); firstIndex++) {
      for (int secondIndex = 0; secondIndex < second.size(); secondIndex++) {
        int callerCount = Math.min(first.size() - firstIndex, second.size() - secondIndex) - 1;
        if (first.get(firstIndex).function().equals(second.get(secondIndex).function())
            && first
                .subList(firstIndex + 1, firstIndex + 1 + callerCount)
                .equals(second.subList(secondIndex + 1, secondIndex + 1 + callerCount))) {
          return new CommonCall(firstIndex, secondIndex);
        }
      }
    }
    return null;
  }
}
