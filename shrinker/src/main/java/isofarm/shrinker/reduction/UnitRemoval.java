package isofarm.shrinker.reduction;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.trial.Neighborhood;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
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
public final class UnitRemoval {
  /** Of many chunks, only an evenly spaced sample of this size is tried. */
  private static final int SAMPLE_SIZE = 4;

  /** A long schedule that needs each of this many chunks is taken to need a count of units. */
  private static final int COUNTED_CHUNK_COUNT = 8;

  /**
   * The proof's transactions lose up to this many operations one at a time. A larger step can jump
   * from the trigger of a rare bug, such as a write set of six keys, to that of a common one.
   */
  private static final int SINGLE_REMOVAL_LIMIT = 64;

  /** Where replays are costly, so few units are removed together or singly, and not in halves. */
  private static final int FEW_UNITS = 4;

  private static final int MAX_RANGE_COUNT = 8;

  private static final Predicate<Unit> IS_CONCURRENT =
      root -> root.kind() == Unit.Kind.TRANSACTION && !root.isCited();

  private final Reduction reduction;

  private UnitRemoval(Reduction reduction) {
    this.reduction = reduction;
  }

  /** Tries the removal of each unit, alone or in a chunk. */
  public static void removeUnits(Reduction reduction) throws InterruptedException {
    UnitRemoval removal = new UnitRemoval(reduction);
    if (reduction.getSchedule().hasPreemption()) {
      removal.removeRanges();
    }
    if (reduction.getSchedule().hasFault()) {
      removal.removeManyOutages();
    }
    if (reduction.getCurrent().isCostly()) {
      removal.removeUncitedKeys();
    }
    removal.removeUncitedUnits();
    removal.removeCitedUnit();
  }

  /**
   * Tries the removal of every uncited unit once, from the last to the first. {@link #removeUnits}
   * only samples a long schedule, and so misses the few needless units among many needed ones.
   */
  static void removeEachUnit(Reduction reduction) throws InterruptedException {
    UnitRemoval removal = new UnitRemoval(reduction);
    Predicate<Unit> isRemovable = unit -> !unit.isCited() && !unit.isRepeated();
    Optional<ParallelRemoval> parallel = ParallelRemoval.findForReduction(reduction);
    if (parallel.isPresent()) {
      parallel
          .get()
          .removeUnion(
              UnitTree.listUnits(reduction.getCurrent()).stream()
                  .filter(isRemovable)
                  .map(List::of)
                  .filter(chunk -> !reduction.isRejected(chunk))
                  .toList());
      return;
    }
    for (Selector selector :
        List.of(selectRoots(isRemovable), selectChildren(root -> true, isRemovable))) {
      for (int index = removal.listUnits(selector).size() - 1; index >= 0; index--) {
        List<Unit> units = removal.listUnits(selector);
        if (index < units.size()) {
          removal.adoptRemoval(List.of(units.get(index)));
        }
      }
    }
  }

  /** Removes the transactions outside the proof, or either half of them. */
  public static void removeHalves(Reduction reduction) throws InterruptedException {
    UnitRemoval removal = new UnitRemoval(reduction);
    Selector selector = selectRoots(IS_CONCURRENT);
    int size = (removal.listUnits(selector).size() + 1) / 2;
    removal.removeAtOnce(selector);
    removal.removeChunks(selector, Math.max(1, size));
  }

  /**
   * Removes runs of consecutive units of all kinds, because a preemption belongs to the steps
   * around it. The sleeps stay at first, so that the target's timers fire as before.
   */
  private void removeRanges() throws InterruptedException {
    for (boolean keepsSleeps : List.of(true, false)) {
      for (int partCount = 1;
          partCount <= MAX_RANGE_COUNT && !reduction.getSchedule().isShort();
          partCount *= 2) {
        int size = (listRangeUnits(keepsSleeps).size() + partCount - 1) / partCount;
        for (int start = 0; size >= FEW_UNITS && start < listRangeUnits(keepsSleeps).size(); ) {
          List<Unit> units = listRangeUnits(keepsSleeps);
          start +=
              adoptRemoval(units.subList(start, Math.min(units.size(), start + size))) ? 0 : size;
        }
      }
    }
  }

  /** Omits the units that the proof's keys need in any case. */
  private List<Unit> listRangeUnits(boolean keepsSleeps) {
    Schedule schedule = reduction.getSchedule();
    List<String> keys = reduction.getCurrent().listCitedKeys();
    return reduction.listRoots().stream()
        .filter(
            root ->
                !root.isCited()
                    && !(keepsSleeps
                        && schedule.getStep(root.getFirstIndex()).action() instanceof Action.Sleep))
        .filter(
            root ->
                root.children().stream()
                    .noneMatch(
                        child ->
                            child.changesState()
                                && keys.contains(
                                    schedule.getStep(child.getFirstIndex()).request().first())))
        .sorted(Comparator.comparingInt(Unit::getFirstIndex))
        .toList();
  }

  /** Most failures need no key outside their proof, which one replay shows. */
  private void removeUncitedKeys() throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    List<String> keys = reduction.getCurrent().listCitedKeys();
    Predicate<Unit> isUnrelated =
        operation ->
            keys.stream()
                .noneMatch(schedule.getStep(operation.getFirstIndex()).request()::coversKey);
    if (!keys.isEmpty()) {
      removeAtOnce(
          root ->
              IS_CONCURRENT.test(root) && root.children().stream().allMatch(isUnrelated)
                  ? Stream.of(root)
                  : root.children().stream().filter(isUnrelated));
    }
  }

  /** Each outage costs a replay of its own, and prolongs every other one. */
  private void removeManyOutages() throws InterruptedException {
    for (int partCount = 2; partCount <= MAX_RANGE_COUNT; ) {
      List<Unit> outages = listOutages();
      int size = (outages.size() + partCount - 1) / partCount;
      boolean isRemoved = false;
      for (int start = 0;
          size > 1 && outages.size() >= FEW_UNITS && start < outages.size() && !isRemoved;
          start += size) {
        isRemoved = adoptRemoval(outages.subList(start, Math.min(outages.size(), start + size)));
      }
      partCount *= isRemoved ? 1 : 2;
    }
  }

  /**
   * Removes whole outages, and then single faults. A chunk of few would nearly always hold a needed
   * one.
   */
  private void removeFaults() throws InterruptedException {
    removeAtOnce(selectRoots(this::isMomentaryStall));
    for (int index = 0; index < listOutages().size(); ) {
      Unit outage = listOutages().get(index);
      boolean isRemoved =
          adoptRemoval(List.of(outage))
              || (reduction.getSchedule().hasSeveralNodes()
                  && reduction.markEdit(reduction.getSchedule().getId(outage.getFirstIndex()))
                  && reduction.adoptCandidate(reduction.getSchedule().removeFaultOnly(outage)));
      if (isRemoved) {
        removeFurtherChunks(splitUnits(listOutages(), index, 1));
      } else {
        index++;
      }
    }
    for (int index = 0; index < listSimultaneousFaults().size(); ) {
      if (adoptRemoval(listSimultaneousFaults().get(index))) {
        removeFurtherChunks(listSimultaneousFaults());
      } else {
        index++;
      }
    }
    removeChunks(selectRoots(root -> root.kind() == Unit.Kind.FAULT), 1);
  }

  /**
   * Tries the removal of all faults, of each kind and of each outage, even if an earlier round has
   * rejected it. A fault can be needed only beside a step that has been removed since, and a cause
   * names the faults that remain. Returns whether the passes should run again.
   */
  static boolean retryFaultRemovals(Reduction reduction) throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    if (!schedule.hasFault()) {
      return false;
    } else if (reduction.retryEdits()) {
      return true;
    }
    Function<Unit, Action> getAction = root -> schedule.getStep(root.getFirstIndex()).action();
    List<Unit> faults =
        reduction.listRoots().stream().filter(root -> getAction.apply(root).startsFault()).toList();
    List<List<Unit>> removals = new ArrayList<>(List.of(faults));
    removals.addAll(
        faults.stream()
            .collect(groupingBy(root -> getAction.apply(root).getName(), TreeMap::new, toList()))
            .values());
    new UnitRemoval(reduction).listOutages().forEach(outage -> removals.add(List.of(outage)));
    int gainCount = reduction.getGainCount();
    reduction.runPass(
        own -> {
          var unused =
              own.adoptFirstCandidate(
                  removals, units -> FaultEdits.mergeSleeps(schedule.removeUnits(units)));
        });
    return reduction.getGainCount() > gainCount;
  }

  /** Returns the sets of several faults that start in consecutive steps, as a partition does. */
  private List<List<Unit>> listSimultaneousFaults() {
    List<List<Unit>> sets = new ArrayList<>();
    int previousIndex = -2;
    for (Unit fault : listUnits(selectRoots(root -> root.kind() == Unit.Kind.FAULT))) {
      if (fault.getFirstIndex() != previousIndex + 1) {
        sets.add(new ArrayList<>());
      }
      sets.get(sets.size() - 1).add(fault);
      previousIndex = fault.getFirstIndex();
    }
    return sets.stream().filter(set -> set.size() > 1).toList();
  }

  /** Such stalls only advance the commits in flight by one message, which few failures need. */
  private boolean isMomentaryStall(Unit root) {
    Schedule schedule = reduction.getSchedule();
    return schedule.getStep(root.getFirstIndex()).action() instanceof Action.Stall
        && root.getLastIndex() > root.getFirstIndex()
        && schedule.getSteps().subList(root.getFirstIndex(), root.getLastIndex()).stream()
            .allMatch(step -> step.action() instanceof Action.LinkAction);
  }

  private List<Unit> listOutages() {
    return UnitTree.listOutages(reduction.getSchedule(), reduction.listRoots());
  }

  /** Another operation can take the place of a cited one, which the recorded replies then show. */
  private void removeCitedUnit() throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    for (Unit unit :
        schedule.isShort() ? UnitTree.listUnits(reduction.getCurrent()) : List.<Unit>of()) {
      if (unit.isCited()
          && reduction.isPlausible(schedule.removeUnits(List.of(unit)))
          && adoptRemoval(List.of(unit))) {
        return;
      }
    }
  }

  private boolean adoptRemoval(List<Unit> units) throws InterruptedException {
    return reduction.adoptCandidate(createCandidate(units));
  }

  /**
   * Returns the unchanged schedule, which is never adopted, if the removal is not worth a replay.
   */
  private Schedule createCandidate(List<Unit> units) {
    Schedule schedule = reduction.getSchedule();
    return reduction.markRemoval(units) ? createRemoval(schedule, units) : schedule;
  }

  static Schedule createRemoval(Schedule schedule, List<Unit> units) {
    return schedule.hasFault()
        ? FaultEdits.mergeSleeps(schedule.removeUnits(units))
        : schedule.removeUnits(units);
  }

  /**
   * In the sandbox, the statements of a long schedule take most of a replay's time, and its sleeps
   * little. So the largest chunks of transactions go before the many single waits and faults.
   */
  private void removeTraffic() throws InterruptedException {
    Selector selector = selectRoots(IS_CONCURRENT);
    for (int partCount = 2;
        partCount <= MAX_RANGE_COUNT
            && !reduction.getSchedule().isShort()
            && Neighborhood.hasMembers(reduction.getSchedule()); ) {
      int size = (listUnits(selector).size() + partCount - 1) / partCount;
      partCount *= size >= FEW_UNITS && removeChunks(selector, size) ? 1 : 2;
    }
  }

  private void removeUncitedUnits() throws InterruptedException {
    // A preemption depends on the step before it, so it goes before that step can.
    removeInChunks(selectRoots(root -> root.kind() == Unit.Kind.PREEMPTION));

    removeAtOnce(selectRoots(IS_CONCURRENT.and(root -> !root.changesState())));
    if (reduction.getSchedule().hasFault()) {
      removeTraffic();
      // Sleeps go first, because they prolong every later replay.
      for (Class<?> type : List.of(Action.Sleep.class, Request.class, Action.class)) {
        removeInChunks(
            selectRoots(
                root ->
                    root.kind() == Unit.Kind.BACKGROUND
                        && type.isInstance(
                            reduction.getSchedule().getStep(root.getFirstIndex()).action())));
      }
      removeFaults();
    } else {
      removeInChunks(
          selectRoots(
              root -> root.kind() != Unit.Kind.TRANSACTION && root.kind() != Unit.Kind.PREEMPTION));
    }
    removeInChunks(selectRoots(IS_CONCURRENT));
    removeAtOnce(selectChildren(IS_CONCURRENT, child -> !child.changesState()));
    removeAtOnce(
        root -> IS_CONCURRENT.test(root) ? root.children().stream().skip(1) : Stream.empty());
    removeAtOnce(selectChildren(IS_CONCURRENT, child -> true));
    removeInChunks(selectChildren(IS_CONCURRENT, child -> !child.isRepeated()));
    Selector uncitedOperations = selectChildren(Unit::isCited, child -> !child.isCited());
    if (listUnits(uncitedOperations).size() > SINGLE_REMOVAL_LIMIT
        || reduction.getCurrent().isCostly()) {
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
      adoptRemoval(units);
    }
  }

  private void removeInChunks(Selector selector) throws InterruptedException {
    int unitCount = listUnits(selector).size();
    if (unitCount <= FEW_UNITS && reduction.getCurrent().isCostly()) {
      removeAtOnce(selector);
      removeChunks(selector, 1);
      return;
    }
    for (int size = Integer.highestOneBit(Math.max(0, 2 * unitCount - 1)); size >= 1; size /= 2) {
      boolean isStuck =
          !removeChunks(selector, size) && COUNTED_CHUNK_COUNT * size <= listUnits(selector).size();
      if (isStuck && !reduction.getSchedule().isShort()) {
        bisectCount(selector, size);
        return;
      }
    }
  }

  /**
   * A long schedule that can lose no chunk of {@code failedSize} usually needs a number of units,
   * whichever they are. The surplus is then removed at one index.
   */
  private void bisectCount(Selector selector, int failedSize) throws InterruptedException {
    Optional<Integer> index = removeChunk(selector, 1, listChunkStarts(selector, 0, 1));
    for (int limit = failedSize; index.isPresent() && limit > 1; ) {
      Optional<ParallelRemoval> parallel = ParallelRemoval.findForReduction(reduction);
      int size =
          Math.max(
              1, limit / parallel.map(each -> Integer.highestOneBit(each.slotCount())).orElse(2));
      List<Unit> units = listUnits(selector);
      int start = Math.max(0, Math.min(index.get(), units.size() - (limit - size)));
      if (parallel.isPresent()) {
        parallel
            .get()
            .removePrefix(
                splitUnits(
                    units.subList(0, Math.min(units.size(), start + limit - size)), start, size));
      } else {
        var unused = removeChunk(selector, size, List.of(start));
      }
      limit = size;
    }
  }

  /** Tries the chunks of {@code size} units, and returns whether one was removed. */
  private boolean removeChunks(Selector selector, int size) throws InterruptedException {
    int unitCount = listUnits(selector).size();
    Optional<Integer> next = Optional.of(0);
    while (next.isPresent()) {
      int firstStart = next.get();
      List<Integer> starts = listChunkStarts(selector, firstStart, size);
      boolean isSampled = isSampled(starts, size);
      next = removeChunk(selector, size, starts).map(start -> isSampled ? firstStart : start);
      if (next.isPresent()) {
        removeFurtherChunks(splitUnits(listUnits(selector), next.get(), size));
      }
    }
    return listUnits(selector).size() < unitCount;
  }

  /** Where one chunk could go, usually others can too. Does nothing without idle slots. */
  private void removeFurtherChunks(List<List<Unit>> further) throws InterruptedException {
    Optional<ParallelRemoval> parallel = ParallelRemoval.findForReduction(reduction);
    List<List<Unit>> chunks =
        parallel.isEmpty()
            ? List.of()
            : further.stream()
                .filter(chunk -> !reduction.isRejected(chunk))
                .limit(parallel.get().slotCount())
                .toList();
    if (chunks.size() >= ParallelRemoval.MIN_CHUNK_COUNT) {
      parallel.orElseThrow().removeUnion(chunks);
    }
  }

  private static List<List<Unit>> splitUnits(List<Unit> units, int firstStart, int size) {
    return IntStream.iterate(firstStart, start -> start < units.size(), start -> start + size)
        .mapToObj(start -> units.subList(start, Math.min(units.size(), start + size)))
        .toList();
  }

  /** Removes the chunk at one of {@code starts}, and returns its start. */
  private Optional<Integer> removeChunk(Selector selector, int size, List<Integer> starts)
      throws InterruptedException {
    List<Unit> units = listUnits(selector);
    return reduction
        .adoptFirstCandidate(
            isSampled(starts, size) ? sampleEvenly(starts) : starts,
            start -> createCandidate(units.subList(start, Math.min(units.size(), start + size))))
        .filter(start -> listUnits(selector).size() < units.size());
  }

  private boolean isSampled(List<Integer> starts, int size) {
    return starts.size() > (size == 1 || reduction.getSchedule().isShort() ? 6 : 1) * SAMPLE_SIZE;
  }

  /** Omits a chunk that lies in the same block of identical transactions as its predecessor. */
  private List<Integer> listChunkStarts(Selector selector, int firstStart, int size) {
    List<Unit> units = listUnits(selector);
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
