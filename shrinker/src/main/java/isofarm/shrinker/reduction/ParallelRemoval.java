package isofarm.shrinker.reduction;

import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Removes many chunks in one or two rounds of replays on idle slots. A forecast alone takes a round
 * for each chunk that goes.
 */
record ParallelRemoval(Reduction reduction, int slotCount) {
  /** Two rounds for fewer chunks gain nothing. */
  static final int MIN_CHUNK_COUNT = 4;

  /**
   * Returns nothing if few slots are idle. A short, plain schedule loses one chunk at a time,
   * because a larger step can reach another bug.
   */
  static Optional<ParallelRemoval> findForReduction(Reduction reduction) {
    int slotCount = reduction.countIdleSlots();
    return slotCount >= MIN_CHUNK_COUNT
            && (reduction.getCurrent().isCostly() || !reduction.getSchedule().isShort())
        ? Optional.of(new ParallelRemoval(reduction, slotCount))
        : Optional.empty();
  }

  /** Tries each of {@code chunks} alone, and then the first 2, 3, ... of those that can go. */
  void removeUnion(List<List<Unit>> chunks) throws InterruptedException {
    List<Optional<Recording>> results = findHits(chunks);
    List<Recording> hits = new ArrayList<>();
    List<List<Unit>> removable = new ArrayList<>();
    for (int index = 0; index < chunks.size(); index++) {
      if (results.get(index).isPresent()) {
        hits.add(results.get(index).get());
        removable.add(chunks.get(index));
      } else {
        reduction.markRemoval(chunks.get(index));
      }
    }
    findHits(listUnions(removable, 2)).forEach(hit -> hit.ifPresent(hits::add));
    reduction.adoptSmallestHit(hits);
  }

  /** Removes as many of the first {@code chunks} as can go together, by one k-ary search. */
  void removePrefix(List<List<Unit>> chunks) throws InterruptedException {
    reduction.adoptSmallestHit(
        findHits(listUnions(chunks, 1)).stream().flatMap(Optional::stream).toList());
  }

  private List<Optional<Recording>> findHits(List<List<Unit>> removals)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    return reduction.findHits(
        removals.stream().map(units -> UnitRemoval.createRemoval(schedule, units)).toList());
  }

  /** Returns an even sample of the unions of the first {@code minCount} or more chunks. */
  private List<List<Unit>> listUnions(List<List<Unit>> chunks, int minCount) {
    int unionCount = chunks.size() - minCount + 1;
    int sampleSize = Math.min(slotCount, unionCount);
    return IntStream.rangeClosed(1, sampleSize)
        .mapToObj(index -> chunks.subList(0, minCount - 1 + index * unionCount / sampleSize))
        .map(first -> first.stream().flatMap(List::stream).toList())
        .toList();
  }
}
