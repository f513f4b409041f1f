package isofarm.shrinker.reduction;

import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Removes the units that the proof does not cite, level by level of the unit tree. Like
 * counter-based delta debugging (arXiv 2408.04735), it tries each chunk once per size and halves
 * the size. Sizes are powers of two, so that a bug that depends on a counter's low bits can lose
 * whole periods of that counter. On a block of identical transactions this bisects their count.
 */
public final class DeltaDebugger {
  /** Of more than four times this many chunks, only an evenly spaced sample is tried. */
  private static final int SAMPLE_SIZE = 6;

  /**
   * The proof's transactions lose up to this many operations one at a time. A larger step can jump
   * from the trigger of a rare bug, such as a write set of six keys, to that of a common one.
   */
  private static final int SINGLE_REMOVAL_LIMIT = 64;

  private final Reduction reduction;

  private DeltaDebugger(Reduction reduction) {
    this.reduction = reduction;
  }

  /** Removes uncited units from {@code reduction} until a whole round removes nothing. */
  public static void removeUncitedUnits(Reduction reduction) throws InterruptedException {
    DeltaDebugger debugger = new DeltaDebugger(reduction);
    int stepCount;
    do {
      stepCount = reduction.getSchedule().countSteps();
      debugger.runRound();
    } while (reduction.getSchedule().countSteps() < stepCount);
  }

  private void runRound() throws InterruptedException {
    Predicate<Unit> isBystander = root -> root.kind() == Unit.Kind.TRANSACTION && !root.isCited();
    removeAtOnce(selectRoots(isBystander.and(root -> !root.changesState())));
    removeInChunks(selectRoots(root -> root.kind() != Unit.Kind.TRANSACTION));
    removeInChunks(selectRoots(isBystander));
    removeAtOnce(selectChildren(isBystander, child -> !child.changesState()));
    removeAtOnce(
        root -> isBystander.test(root) ? root.children().stream().skip(1) : Stream.empty());
    removeAtOnce(selectChildren(isBystander, child -> true));
    removeInChunks(selectChildren(isBystander, child -> !child.isRepeated()));
    Selector uncitedOperations = selectChildren(Unit::isCited, child -> !child.isCited());
    if (listUnits(uncitedOperations).size() > SINGLE_REMOVAL_LIMIT) {
      removeInChunks(uncitedOperations);
    } else {
      removeChunks(uncitedOperations, 1);
    }
  }

  /** Selects units from the tree below one root. */
  private interface Selector extends Function<Unit, Stream<Unit>> {}

  private static Selector selectRoots(Predicate<Unit> isSelected) {
    return root -> Stream.of(root).filter(isSelected);
  }

  private static Selector selectChildren(Predicate<Unit> isParent, Predicate<Unit> isSelected) {
    return root ->
        isParent.test(root) ? root.children().stream().filter(isSelected) : Stream.empty();
  }

  private List<Unit> listUnits(Selector selector) {
    return reduction.listRoots().stream().flatMap(selector).toList();
  }

  private void removeAtOnce(Selector selector) throws InterruptedException {
    List<Unit> units = listUnits(selector);
    if (units.size() > 1) {
      reduction.adoptCandidate(reduction.getSchedule().removeUnits(units));
    }
  }

  /**
   * Once a long schedule can lose neither a chunk nor a single unit, it has the count that the bug
   * needs, and the sizes in between are skipped.
   */
  private void removeInChunks(Selector selector) throws InterruptedException {
    int unitCount = listUnits(selector).size();
    boolean hasSurplus = false;
    for (int size = Integer.highestOneBit(Math.max(0, 2 * unitCount - 1)); size >= 1; size /= 2) {
      boolean isStuck = !removeChunks(selector, size) && 2 * size <= listUnits(selector).size() + 1;
      if (isStuck && !hasSurplus && !reduction.getSchedule().isShort()) {
        hasSurplus = removeChunk(selector, 1, 0).isPresent();
        if (!hasSurplus) {
          return;
        }
      }
    }
  }

  /** Tries each chunk of {@code size} units, and returns whether one was removed. */
  private boolean removeChunks(Selector selector, int size) throws InterruptedException {
    Optional<Integer> nextStart = removeChunk(selector, size, 0);
    boolean isReduced = nextStart.isPresent();
    while (nextStart.isPresent()) {
      nextStart = removeChunk(selector, size, nextStart.get());
    }
    return isReduced;
  }

  /** Removes one chunk from unit {@code firstStart} on, and returns the first untried unit. */
  private Optional<Integer> removeChunk(Selector selector, int size, int firstStart)
      throws InterruptedException {
    List<Unit> units = listUnits(selector);
    Schedule schedule = reduction.getSchedule();
    List<Integer> starts = listChunkStarts(units, firstStart, size);
    boolean isSampled = starts.size() > 4 * SAMPLE_SIZE;
    return reduction
        .adoptFirstCandidate(
            isSampled ? sampleEvenly(starts) : starts,
            start ->
                schedule.removeUnits(units.subList(start, Math.min(units.size(), start + size))))
        .filter(start -> listUnits(selector).size() < units.size())
        .map(start -> isSampled ? firstStart : start);
  }

  /** Omits a chunk that lies in the same block of identical transactions as its predecessor. */
  private static List<Integer> listChunkStarts(List<Unit> units, int firstStart, int size) {
    return IntStream.iterate(firstStart, start -> start < units.size(), start -> start + size)
        .filter(
            start ->
                start == firstStart
                    || start + size > units.size()
                    || !units.subList(start - size + 1, start + size).stream()
                        .allMatch(Unit::isRepeated))
        .boxed()
        .toList();
  }

  private static List<Integer> sampleEvenly(List<Integer> starts) {
    return IntStream.range(0, SAMPLE_SIZE)
        .mapToObj(index -> starts.get((int) (index * (starts.size() - 1L) / (SAMPLE_SIZE - 1))))
        .toList();
  }
}
