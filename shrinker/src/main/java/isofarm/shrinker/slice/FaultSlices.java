package isofarm.shrinker.slice;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The starts of a reduction for a history with faults. An <em>outage</em> is a maximal set of
 * overlapping faults; a slice has all of an outage or none of it.
 */
public final class FaultSlices {
  /** Longer waits replace the time that the omitted statements took. */
  private static final double OMITTED_TRAFFIC_FACTOR = 1.25;

  private static final int EARLIER_OUTAGE_COUNT = 2;

  private final Schedule history;
  private final List<Unit> roots;
  private final List<Unit> outages;
  private final PreemptionClosure preemptions;
  private final Set<String> citedKeys = new HashSet<>();
  private final List<Unit> anchors;

  /** The first step of the proof's transactions, or the last step for a target failure. */
  private final int windowStart;

  public FaultSlices(Recording finding) {
    history = finding.schedule();
    roots = UnitTree.listRoots(finding);
    outages = UnitTree.listOutages(history, roots);
    preemptions = new PreemptionClosure(history, Transactions.splitSteps(history.getSteps()));
    finding.failure().proof().listEvidence().forEach(cited -> citedKeys.add(cited.key()));
    if (finding.failure() instanceof TargetFailure) {
      // The last operation most likely failed, and its key may have been written many outages ago.
      history.getSteps().stream()
          .filter(Step::isOperation)
          .reduce((earlier, later) -> later)
          .ifPresent(last -> citedKeys.add(last.request().first()));
    }
    anchors = roots.stream().filter(Unit::isCited).toList();
    windowStart =
        anchors.stream().mapToInt(Unit::getFirstIndex).min().orElse(history.countSteps() - 1);
  }

  /**
   * Returns the slices, cheapest first.
   *
   * @param earlierOutageLimit how many outages before the proof's transactions a slice with all
   *     traffic may have
   */
  public List<Supplier<Schedule>> listSlices(int earlierOutageLimit) {
    int earlierCount = countEarlierOutages();
    List<Supplier<Schedule>> slices = new ArrayList<>();
    if (!anchors.isEmpty()) {
      Predicate<Unit> isNear = selectNearOutages(earlierCount);
      int firstWriteIndex = findFirstWriteIndex();
      Supplier<Schedule> nearSlice = () -> sliceNearOutages(earlierCount);
      slices.add(nearSlice);
      // The omitted statements may have been slow.
      slices.add(() -> FaultEdits.scaleWaits(nearSlice.get(), 2));
      // A failure can also need the fault to end before a timeout.
      slices.add(() -> FaultEdits.scaleWaits(nearSlice.get(), 0.5));
      // A read can change state too, by filling a cache or resolving a lock.
      slices.add(
          () ->
              sliceSparsely(
                  isNear.or(outage -> outage.getLastIndex() > firstWriteIndex),
                  earlierCount,
                  this::accessesCitedKey));
      FaultLog faults = Transactions.splitSteps(history.getSteps()).getFaults();
      if (faults.hasSeveralNodes() && faults.findLeader(0) == 0) {
        slices.add(() -> FaultEdits.addRotation(nearSlice.get()));
      }
    }
    for (int count = 0; count <= earlierOutageLimit; count = 3 * count + 1) {
      int firstOutage = Math.max(0, earlierCount - count);
      slices.add(() -> sliceDensely(firstOutage));
    }
    return slices;
  }

  /**
   * Returns the slices of a sandboxed history, cheapest first. The last is the history itself,
   * which is known to fail.
   */
  public List<Supplier<Schedule>> listExactSlices() {
    int earlierCount = countEarlierOutages();
    List<Supplier<Schedule>> slices = new ArrayList<>();
    if (!anchors.isEmpty()) {
      Supplier<Schedule> nearSlice = () -> sliceNearOutages(earlierCount);
      slices.add(this::sliceWithoutFaults);
      slices.add(() -> removeIncidentalSteps(nearSlice.get()));
      slices.add(nearSlice);
      // The state that fails can come from an outage that ended before the first cited write.
      int firstOutage = Math.max(0, earlierCount - EARLIER_OUTAGE_COUNT);
      int firstIndex = Math.min(findFirstWriteIndex(), outages.get(firstOutage).getFirstIndex());
      slices.add(
          () ->
              sliceSparsely(
                  outage -> outage.getLastIndex() >= firstIndex,
                  firstOutage,
                  this::accessesCitedKey));
    }
    for (int count = 0; count < earlierCount; count = 3 * count + 1) {
      int firstOutage = earlierCount - count;
      slices.add(() -> sliceDensely(firstOutage));
    }
    slices.add(() -> history);
    return slices;
  }

  /** Removes the tasks, the probes for a leader that found none, and the reads of uncited keys. */
  private Schedule removeIncidentalSteps(Schedule slice) {
    BitSet kept = new BitSet();
    for (int index = 0; index < slice.countSteps(); index++) {
      Step step = slice.getStep(index);
      boolean isUncitedRead =
          step.isOperation()
              && step.request().verb().isRead()
              && citedKeys.stream().noneMatch(step.request()::coversKey);
      kept.set(
          index,
          !(isUncitedRead
              || step.hasVerb(Verb.MAINTAIN)
              || step.action() instanceof Action.ProbeLeader));
    }
    return FaultEdits.mergeSleeps(slice.selectWithSetUp(kept));
  }

  private int countEarlierOutages() {
    return (int)
        Math.min(
            outages.size() - 1,
            outages.stream().filter(outage -> outage.getLastIndex() < windowStart).count());
  }

  private int findFirstWriteIndex() {
    return roots.stream()
        .filter(this::writesCitedKey)
        .mapToInt(Unit::getFirstIndex)
        .min()
        .orElse(windowStart);
  }

  private Predicate<Unit> selectNearOutages(int earlierCount) {
    return List.of(outages.get(earlierCount), outages.get(outages.size() - 1))::contains;
  }

  private Schedule sliceNearOutages(int earlierCount) {
    return sliceSparsely(selectNearOutages(earlierCount), earlierCount, root -> false);
  }

  /** Returns the transactions that access a cited key, without any fault. */
  public Schedule sliceWithoutFaults() {
    return selectUnits(List.of(), this::accessesCitedKey);
  }

  private boolean accessesCitedKey(Unit root) {
    return root.children().stream()
        .anyMatch(
            child ->
                citedKeys.stream()
                    .anyMatch(history.getStep(child.getFirstIndex()).request()::coversKey));
  }

  /** Keeps the writers of the cited keys, and the background steps around the kept outages. */
  private Schedule sliceSparsely(
      Predicate<Unit> isKeptOutage, int firstOutage, Predicate<Unit> isKeptRoot) {
    List<Unit> keptOutages = outages.stream().filter(isKeptOutage).toList();
    int startIndex = findSegmentStart(Math.min(firstOutage, outages.indexOf(keptOutages.get(0))));
    Predicate<Unit> isInDroppedOutage =
        root ->
            outages.stream()
                .filter(isKeptOutage.negate())
                .anyMatch(
                    outage ->
                        outage.getFirstIndex() < root.getFirstIndex()
                            && root.getFirstIndex() < outage.getLastIndex());
    return FaultEdits.scaleWaits(
        selectUnits(
            keptOutages,
            isKeptRoot.or(
                root ->
                    root.kind() == Unit.Kind.BACKGROUND
                        && root.getFirstIndex() >= startIndex
                        && !isInDroppedOutage.test(root))),
        OMITTED_TRAFFIC_FACTOR);
  }

  /** Keeps all traffic after the outage that precedes outage {@code firstOutage}. */
  private Schedule sliceDensely(int firstOutage) {
    int startIndex = findSegmentStart(firstOutage);
    return selectUnits(List.of(), root -> root.getFirstIndex() >= startIndex);
  }

  private int findSegmentStart(int outageIndex) {
    return outageIndex == 0 ? 0 : outages.get(outageIndex - 1).getLastIndex() + 1;
  }

  private Schedule selectUnits(List<Unit> keptOutages, Predicate<Unit> isKept) {
    BitSet indexes = new BitSet();
    Stream.concat(
            keptOutages.stream(),
            roots.stream().filter(isKept.or(Unit::isCited).or(this::writesCitedKey)))
        .forEach(unit -> unit.stepIndexes().intStream().forEach(indexes::set));
    Schedule slice = history.selectWithSetUp(preemptions.addPreemptions(indexes, true));
    Schedule.Builder builder = slice.createBuilder();
    for (int index = 0; index < slice.countSteps(); index++) {
      if (slice.getStep(index).action() instanceof Action.Stall stall
          && !indexes.get(findNextRequest(history.findIndex(slice.getId(index))))) {
        // The statement that sent the counted messages is gone.
        builder.replaceStep(
            index, new Step(0, new Action.Stall(stall.from(), stall.to(), 0), Reply.OK, 0));
      } else {
        builder.copyStep(index);
      }
    }
    return builder.build();
  }

  private int findNextRequest(int startIndex) {
    return IntStream.range(startIndex, history.countSteps())
        .filter(index -> history.getStep(index).isRequest())
        .findFirst()
        .orElse(startIndex);
  }

  private boolean writesCitedKey(Unit root) {
    return root.children().stream()
        .anyMatch(
            child ->
                child.changesState()
                    && citedKeys.contains(
                        history.getStep(child.getFirstIndex()).request().first()));
  }
}
