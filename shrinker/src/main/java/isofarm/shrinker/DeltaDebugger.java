package isofarm.shrinker;

import isofarm.shrinker.Reduction.Batch;
import isofarm.shrinker.Reduction.Hit;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.Units;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Removes transactions, operations and maintenance steps. Like counter-based delta debugging (arXiv
 * 2408.04735), it tries each chunk once per size and halves the size. Sizes are powers of two, so
 * that a bug that depends on a counter's low bits can still lose whole periods of that counter.
 */
final class DeltaDebugger {
  /** With more chunks than this, a size is skipped if none of this many sampled chunks can go. */
  private static final int SAMPLE_SIZE = 24;

  /** The number of uncited operations up to which the proof's transactions lose one at a time. */
  private static final int SINGLE_REMOVAL_LIMIT = 64;

  private static final int HITS_PER_SLOT = 4;

  private final Reduction reduction;
  private final boolean isExhaustive;

  /** Unless {@code isExhaustive}, long schedules are only sampled for removable units. */
  DeltaDebugger(Reduction reduction, boolean isExhaustive) {
    this.reduction = reduction;
    this.isExhaustive = isExhaustive;
  }

  /** Removes units that the proof does not cite until a whole round removes nothing. */
  void removeUncitedUnits() throws InterruptedException {
    Recording before;
    do {
      before = reduction.getCurrent();
      removeAtOnce(Units::listUncommittedBystanders);
      removeAtOnce(Units::listReadOnlyBystanders);
      removeInChunks(Units::listMaintenanceSteps);
      removeInChunks(Units::listBystanders);
      removeAtOnce(Units::listBystanderReads);
      removeAtOnce(Units::listRepeatedBystanderWrites);
      removeInChunks(Units::listBystanderOperations);
      // Removing several operations of one transaction at once can skip from the trigger of a rare
      // bug, such as a write set of six keys, to that of a common one, such as a single key.
      if (listUnits(Units::listUncitedProofOperations).size() > SINGLE_REMOVAL_LIMIT) {
        removeInChunks(Units::listUncitedProofOperations);
      } else {
        removeChunks(splitUnits(listUnits(Units::listUncitedProofOperations), 1));
      }
    } while (!before.equals(reduction.getCurrent()));
  }

  /** Tries each single removal, also of cited units, and returns whether one reproduced. */
  boolean removeSingleUnits() throws InterruptedException {
    return removeSampledChunks(splitUnits(listUnits(Units::listAllUnits), 1));
  }

  private IntList listUnits(Function<Units, IntList> selector) {
    return selector.apply(new Units(reduction.getCurrent()));
  }

  private void removeAtOnce(Function<Units, IntList> selector) throws InterruptedException {
    IntList units = listUnits(selector);
    if (units.size() > 1) {
      removeChunks(splitUnits(units, units.size()));
    }
  }

  private void removeInChunks(Function<Units, IntList> selector) throws InterruptedException {
    int unitCount = listUnits(selector).size();
    int chunkSize = unitCount <= 1 ? unitCount : 2 * Integer.highestOneBit(unitCount - 1);
    for (boolean isFirst = true; chunkSize >= 1; chunkSize /= 2, isFirst = false) {
      IntList units = listUnits(selector);
      if (isFirst || chunkSize < units.size() || chunkSize == 1) {
        removeSampledChunks(splitUnits(units, chunkSize));
      }
    }
  }

  private static List<IntSet> splitUnits(IntList units, int chunkSize) {
    List<IntSet> chunks = new ArrayList<>();
    for (int start = 0; start < units.size(); start += chunkSize) {
      chunks.add(
          new IntOpenHashSet(units.subList(start, Math.min(units.size(), start + chunkSize))));
    }
    return chunks;
  }

  private boolean removeSampledChunks(List<IntSet> chunks) throws InterruptedException {
    if (isExhaustive || chunks.size() <= 2 * SAMPLE_SIZE) {
      return removeChunks(chunks);
    }
    List<IntSet> sample =
        IntStream.range(0, SAMPLE_SIZE)
            .mapToObj(index -> chunks.get((int) (index * (chunks.size() - 1L) / (SAMPLE_SIZE - 1))))
            .toList();
    if (!removeChunks(sample)) {
      return false;
    }
    removeChunks(chunks.stream().filter(chunk -> !sample.contains(chunk)).toList());
    return true;
  }

  /** Tries to remove each of {@code chunks}, and returns whether any was removed. */
  private boolean removeChunks(List<IntSet> chunks) throws InterruptedException {
    int hitLimit = 1 + HITS_PER_SLOT * (reduction.getParallelism() - 1);
    boolean isReduced = false;
    List<IntSet> remaining = chunks;
    while (!remaining.isEmpty()) {
      Schedule base = reduction.getSchedule();
      IntSet presentIds = base.collectIds();
      List<IntSet> tested =
          remaining.stream()
              .filter(chunk -> chunk.intStream().anyMatch(presentIds::contains))
              .toList();
      Batch batch = reduction.testCandidates(tested, base::removeUnits, hitLimit);
      remaining = new ArrayList<>();
      if (!batch.hits().isEmpty()) {
        List<IntSet> removable = batch.hits().stream().map(hit -> tested.get(hit.index())).toList();
        int removedCount = removeLongestPrefix(removable, batch.hits().get(0).recording());
        remaining.addAll(removable.subList(removedCount, removable.size()));
        isReduced = true;
      }
      remaining.addAll(tested.subList(batch.testedCount(), tested.size()));
    }
    return isReduced;
  }

  /**
   * Chunks that were removable one by one are removed together. Returns how many were; the first
   * always is, with {@code firstRecording} as its result.
   */
  private int removeLongestPrefix(List<IntSet> chunks, Recording firstRecording)
      throws InterruptedException {
    Schedule base = reduction.getSchedule();
    int lengthCount = Math.min(chunks.size() - 1, reduction.getParallelism());
    List<Integer> lengths =
        IntStream.range(0, lengthCount)
            .mapToObj(index -> chunks.size() - index * (chunks.size() - 1) / lengthCount)
            .toList();
    Function<Integer, Schedule> removePrefix =
        length ->
            base.removeUnits(
                IntOpenHashSet.toSet(
                    chunks.subList(0, length).stream().flatMapToInt(IntSet::intStream)));
    List<Hit> hits = reduction.testCandidates(lengths, removePrefix, 1).hits();
    reduction.adoptRecording(hits.isEmpty() ? firstRecording : hits.get(0).recording());
    return hits.isEmpty() ? 1 : lengths.get(hits.get(0).index());
  }
}
