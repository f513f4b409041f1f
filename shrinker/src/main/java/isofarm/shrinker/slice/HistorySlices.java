package isofarm.shrinker.slice;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Action;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Linearizations;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parts of a history that are tried as the start of a reduction. A slice consists of whole
 * units around the <em>anchors</em>: the proof's transactions, or the one in which the target
 * failed.
 */
public final class HistorySlices {
  /** The factor between the lengths of successive windows. */
  private static final int WINDOW_GROWTH = 4;

  private static final int FIRST_WINDOW_EXTENSION = 64;

  /** Bounds the history of a key that the workload uses for long. */
  private static final int RECENT_WRITER_COUNT = 16;

  /** The latest writers of a key hold at least so many of its appends, if others were aborted. */
  private static final int MAX_KEPT_APPENDER_COUNT = RECENT_WRITER_COUNT / 2;

  /** The other slices insert shorter sleeps of their own. */
  private static final int MIN_TIMER_MILLIS = 300;

  private final Schedule history;
  private final Transactions transactions;
  private final List<Unit> otherUnits;
  private final PreemptionClosure preemptions;
  private final List<Transaction> anchors;
  private final NavigableSet<String> citedKeys = new TreeSet<>();

  /** The span of the cycle's transactions; a witness can be much later or earlier. */
  private final int windowStart;

  private final int windowEnd;

  public HistorySlices(Recording finding) {
    history = finding.schedule();
    UnitTree tree = new UnitTree(finding);
    transactions = tree.getTransactions();
    otherUnits = tree.listOtherUnits();
    preemptions = new PreemptionClosure(history, transactions);
    Proof proof = finding.failure().proof();
    if (finding.failure() instanceof Anomaly) {
      anchors = proof.listTransactions().stream().map(transactions::getTransaction).toList();
      List<Transaction> core =
          proof.listCoreTransactions().stream().map(transactions::getTransaction).toList();
      proof.listEvidence().stream().map(Observation::key).forEach(citedKeys::add);
      windowStart = core.stream().mapToInt(Transaction::id).min().orElseThrow();
      windowEnd = core.stream().mapToInt(Transaction::endIndex).max().orElseThrow();
    } else {
      windowEnd = history.countSteps() - 1;
      anchors =
          Stream.ofNullable(windowEnd < 0 ? null : transactions.findTransactionOfStep(windowEnd))
              .toList();
      anchors.stream()
          .flatMap(HistorySlices::streamRequests)
          .map(Request::first)
          .forEach(citedKeys::add);
      windowStart = anchors.isEmpty() ? windowEnd : anchors.get(0).id();
    }
  }

  /**
   * Applies each of {@code edits} to the anchors and the writers of their keys, if those are few.
   */
  List<Supplier<Schedule>> editShortSlice(List<UnaryOperator<Schedule>> edits) {
    return edits.stream()
        .<Supplier<Schedule>>map(
            edit ->
                () -> {
                  Schedule slice = history.selectWithSetUp(collectSteps(writesInWindow()));
                  return slice.isShort() ? edit.apply(slice) : slice;
                })
        .toList();
  }

  /**
   * Returns the anchors and the writers of their keys in few statements, since a chance abort loses
   * a long slice: without the operations on other keys, and with one put in place of the earlier
   * writes. There is no such slice if a sparse one is short and has all earlier appends.
   */
  List<Supplier<Schedule>> listCompactSlices() {
    Schedule whole = sliceWithWindowWriters();
    Predicate<Request> isAppend =
        request -> request.verb() == Verb.APPEND && citedKeys.contains(request.first());
    long appenderCount =
        transactions.listTransactions().stream()
            .filter(each -> each.endIndex() < windowStart)
            .filter(each -> streamRequests(each).anyMatch(isAppend))
            .count();
    return whole.isShort() && appenderCount <= MAX_KEPT_APPENDER_COUNT
        ? List.of()
        : List.of(() -> compactSlice(whole));
  }

  private Schedule sliceWithWindowWriters() {
    BitSet indexes = collectAnchorSteps();
    transactions.listTransactions().stream()
        .filter(writesInWindow())
        .forEach(writer -> setIndexes(indexes, writer.stepIndexes()));
    return history.selectWithSetUp(indexes);
  }

  private Schedule compactSlice(Schedule slice) {
    return InitialValues.insertInitialValues(
        slice.isShort()
            ? slice
            : slice.removeSteps(
                step ->
                    step.isOperation()
                        && !step.request().verb().namesSavepoint()
                        && !coversCitedKey(step.request())),
        citedKeys);
  }

  /** Returns the {@link Linearizations} of the anchors with the writers of their keys. */
  List<Supplier<Schedule>> listSerialSlices() {
    return Linearizations.listOrders(history, sliceSparsely(writesInWindow()));
  }

  /** Like {@link #listSerialSlices}, after a put of the values that the anchors found. */
  List<Supplier<Schedule>> listCompactSerialSlices() {
    return Linearizations.listOrders(history, compactSlice(sliceWithWindowWriters()));
  }

  /**
   * Returns slices that keep one quantity each, cheapest first: the versions of the cited keys,
   * open transactions, rows, distinct keys, which fill tables and caches, and time.
   */
  List<Supplier<Schedule>> listVolumeSlices(int fillerLimit, int sleepMillis) {
    Supplier<VolumeSlices> volume =
        () ->
            new VolumeSlices(
                history, transactions, collectSteps(writesInWindow()), windowStart, windowEnd);
    return List.of(
        () -> sliceSparsely(this::writesCitedKey),
        () -> volume.get().sliceWithOpenTransactions(),
        () -> volume.get().sliceWithWindowRows(),
        () -> sliceWithFiller(0, fillerLimit, Integer::toString),
        () -> volume.get().sliceWithAllRows(),
        () -> history.selectWithSetUp(collectSparseSteps(writesInWindow(), windowStart)),
        () -> volume.get().sliceWithSleep(sleepMillis));
  }

  private Schedule sliceWithStimuli(Predicate<Transaction> isKept, int extension) {
    BitSet indexes = collectSteps(isKept);
    preemptions.addStimuli(indexes, Math.max(0, windowStart - extension), windowEnd);
    return extendSleeps(indexes);
  }

  private Schedule extendSleeps(BitSet indexes) {
    return PreemptionClosure.extendSleeps(history.selectWithSetUp(indexes));
  }

  /** Returns the anchors and the writers of their keys. */
  Schedule sliceWithWriters() {
    return history.selectWithSetUp(collectOwnSteps(writesInWindow()));
  }

  /** Returns the slices that precede the sparse ones if the history has preemptions. */
  List<Supplier<Schedule>> listPreemptionSlices() {
    Supplier<BitSet> narrow = () -> collectOwnSteps(writesInWindow());
    return history.hasPreemption()
        ? List.of(
            () -> extendSleeps(preemptions.addPreemptions(narrow.get(), false)),
            () -> extendSleeps(collectSteps(writesInWindow())),
            () -> sliceWithStimuli(writesInWindow(), 60),
            () -> extendSleeps(collectSteps(isInKeyHistory())),
            () -> sliceWithStimuli(isInKeyHistory(), 60),
            () -> sliceWithStimuli(isInKeyHistory(), 400),
            () -> sliceWithStimuli(isInKeyHistory(), 2500))
        : List.of();
  }

  /**
   * Returns a sparse slice with the longest sleep, which only virtual time affords. Its timer may
   * have done damage long before the proof's transactions.
   */
  List<Supplier<Schedule>> listTimerSlices() {
    return otherUnits.stream()
        .filter(unit -> unit.getFirstIndex() <= windowEnd)
        .filter(unit -> getSleepMillis(unit) >= MIN_TIMER_MILLIS)
        .max(Comparator.comparingInt(this::getSleepMillis))
        .<Supplier<Schedule>>map(
            sleep ->
                () -> {
                  BitSet indexes = collectSparseSteps(writesInWindow(), windowStart);
                  setIndexes(indexes, sleep.stepIndexes());
                  return history.selectWithSetUp(indexes);
                })
        .stream()
        .toList();
  }

  private int getSleepMillis(Unit unit) {
    return history.getStep(unit.getFirstIndex()).action() instanceof Action.Sleep sleep
        ? sleep.millis()
        : 0;
  }

  /** Returns the slices whose size does not grow with the unrelated traffic, narrowest first. */
  public List<Supplier<Schedule>> listSparseSlices() {
    Predicate<Transaction> sharesKey = overlapsWindow(0).and(this::accessesCitedKey);
    return List.of(
        () -> history.selectWithSetUp(collectAnchorSteps()),
        () -> sliceSparsely(transaction -> false),
        () -> sliceSparsely(writesInWindow()),
        () -> sliceSparsely(writesInWindow().or(isNeighbor(anchors))),
        () -> sliceSparsely(sharesKey),
        () -> sliceSparsely(sharesKey.or(isNeighbor(anchors))),
        () -> Rewrites.makeAbortsExplicit(sliceSparsely(sharesKey)),
        () -> Rewrites.makeAbortsExplicit(sliceSparsely(isInKeyHistory())));
  }

  /**
   * Selects the latest writers of the anchors' keys and ranges, aborted ones too, with their
   * neighbors. A key can be damaged long before a read shows it.
   */
  private Predicate<Transaction> isInKeyHistory() {
    List<Request> accesses =
        anchors.stream()
            .flatMap(HistorySlices::streamRequests)
            .filter(this::coversCitedKey)
            .distinct()
            .toList();
    Predicate<Request> isRelated =
        write ->
            write.verb().isWrite()
                && accesses.stream()
                    .anyMatch(
                        access ->
                            access.coversKey(write.first())
                                || (write.verb().hasRange() && write.coversKey(access.first())));
    List<Transaction> writers =
        transactions.listTransactions().stream()
            .filter(each -> each.id() <= windowEnd && streamRequests(each).anyMatch(isRelated))
            .toList();
    List<Transaction> recent =
        writers.subList(Math.max(0, writers.size() - RECENT_WRITER_COUNT), writers.size());
    return isAnyOf(recent).or(isNeighbor(recent));
  }

  /**
   * Returns sparse slices that keep the number of commits: in the window, and since the start. A
   * bug is often sighted long after its threshold, so at most {@code limit} in a row are tried
   * first.
   */
  public List<Supplier<Schedule>> listFillerSlices(int limit) {
    return List.of(
        () -> sliceWithFiller(windowStart, Integer.MAX_VALUE, number -> ""),
        () -> sliceWithFiller(0, limit, number -> ""),
        () -> sliceWithFiller(0, Integer.MAX_VALUE, number -> ""));
  }

  /** Returns ever longer windows with all their traffic. The last is the whole history. */
  public List<Supplier<Schedule>> listDenseSlices() {
    List<Supplier<Schedule>> slices = new ArrayList<>();
    slices.add(() -> sliceDensely(overlapsWindow(0), windowStart));
    slices.add(() -> sliceDensely(overlapsWindow(0).or(this::accessesCitedKey), windowStart));
    IntStream.iterate(
            FIRST_WINDOW_EXTENSION,
            extension -> extension < windowStart / 2,
            extension -> extension * WINDOW_GROWTH)
        .forEach(
            extension ->
                slices.add(() -> sliceDensely(overlapsWindow(extension), windowStart - extension)));
    slices.add(() -> history);
    return slices;
  }

  private Predicate<Transaction> overlapsWindow(int extension) {
    return transaction ->
        transaction.endIndex() >= windowStart - extension && transaction.id() <= windowEnd;
  }

  private Predicate<Transaction> writesInWindow() {
    return overlapsWindow(0).and(this::writesCitedKey);
  }

  /** Selects the last writing transaction to commit before each step of the open {@code kept}. */
  private Predicate<Transaction> isNeighbor(List<Transaction> kept) {
    BitSet keptIndexes = new BitSet();
    BitSet openIndexes = new BitSet();
    openIndexes.set(Math.max(0, windowStart), Math.max(0, windowEnd));
    for (Transaction transaction : kept) {
      setIndexes(keptIndexes, transaction.stepIndexes());
      openIndexes.set(transaction.id(), Math.min(transaction.endIndex(), history.countSteps()));
    }
    Map<Integer, Transaction> lastByGap = new HashMap<>();
    transactions.listTransactions().stream()
        .filter(
            each ->
                each.endIndex() < windowEnd
                    && openIndexes.get(each.endIndex())
                    && commitsWrite(each))
        .forEach(
            each ->
                lastByGap.merge(
                    keptIndexes.nextSetBit(each.endIndex() + 1), each, HistorySlices::chooseLater));
    return isAnyOf(lastByGap.values());
  }

  private static Predicate<Transaction> isAnyOf(Collection<Transaction> selected) {
    IntSet ids = IntOpenHashSet.toSet(selected.stream().mapToInt(Transaction::id));
    return transaction -> ids.contains(transaction.id());
  }

  private static Transaction chooseLater(Transaction first, Transaction second) {
    return first.endIndex() > second.endIndex() ? first : second;
  }

  private boolean accessesCitedKey(Transaction transaction) {
    return streamRequests(transaction).anyMatch(this::coversCitedKey);
  }

  private boolean coversCitedKey(Request request) {
    String ceiling = citedKeys.ceiling(request.first());
    return ceiling != null && request.coversKey(ceiling);
  }

  private static Stream<Request> streamRequests(Transaction transaction) {
    return transaction.operations().stream().map(Statement::request);
  }

  private boolean writesCitedKey(Transaction transaction) {
    return streamCommittedWrites(transaction).anyMatch(this::coversCitedKey);
  }

  /** Returns the writes of {@code transaction}, unless it aborted. */
  private static Stream<Request> streamCommittedWrites(Transaction transaction) {
    return transaction.outcome() == Outcome.ABORTED
        ? Stream.empty()
        : streamRequests(transaction).filter(each -> each.verb().isWrite());
  }

  private static boolean commitsWrite(Transaction transaction) {
    return streamCommittedWrites(transaction).findAny().isPresent();
  }

  /** Includes the tasks before the first transaction, which create indexes. */
  private BitSet collectAnchorSteps() {
    BitSet indexes = new BitSet();
    for (int index = 0;
        index < history.countSteps() && history.getStep(index).hasVerb(Verb.MAINTAIN);
        index++) {
      indexes.set(index);
    }
    anchors.forEach(anchor -> setIndexes(indexes, anchor.stepIndexes()));
    return indexes;
  }

  /**
   * Returns the steps of the anchors, of the {@code isKept} transactions, and of the last writer
   * before the window of each key that an anchor accesses.
   */
  private BitSet collectOwnSteps(Predicate<Transaction> isKept) {
    Set<String> keys = new HashSet<>(citedKeys);
    anchors.stream().flatMap(HistorySlices::streamRequests).map(Request::first).forEach(keys::add);
    BitSet indexes = collectAnchorSteps();
    Map<String, Transaction> lastWriters = new HashMap<>();
    for (Transaction transaction : transactions.listTransactions()) {
      if (isKept.test(transaction)) {
        setIndexes(indexes, transaction.stepIndexes());
      }
      if (transaction.endIndex() < windowStart && transaction.isCommitted()) {
        for (Statement operation : transaction.operations()) {
          Request request = operation.request();
          if (request.verb().isWrite() && keys.contains(request.first())) {
            lastWriters.merge(request.first(), transaction, HistorySlices::chooseLater);
          }
        }
      }
    }
    lastWriters.values().forEach(writer -> setIndexes(indexes, writer.stepIndexes()));
    return indexes;
  }

  /** Like {@link #collectOwnSteps}, with the preemptions that concern those. */
  private BitSet collectSteps(Predicate<Transaction> isKept) {
    return preemptions.addPreemptions(collectOwnSteps(isKept), true);
  }

  private static void setIndexes(BitSet indexes, IntList added) {
    added.intStream().forEach(indexes::set);
  }

  private Stream<Unit> streamOtherUnits(int startIndex) {
    return otherUnits.stream()
        .filter(unit -> unit.stepIndexes().getInt(0) <= windowEnd)
        .filter(unit -> unit.stepIndexes().getInt(unit.stepIndexes().size() - 1) >= startIndex);
  }

  /** Keeps all background steps and faults from {@code startIndex} to the end of the window. */
  private Schedule sliceDensely(Predicate<Transaction> isKept, int startIndex) {
    BitSet indexes = collectSteps(isKept);
    streamOtherUnits(startIndex).forEach(unit -> setIndexes(indexes, unit.stepIndexes()));
    return history.selectWithSetUp(preemptions.addPreemptions(indexes, false));
  }

  private Schedule sliceSparsely(Predicate<Transaction> isKept) {
    return history.selectWithSetUp(collectSparseSteps(isKept, Integer.MAX_VALUE));
  }

  /**
   * Keeps only the last of the equal background steps or faults between two kept steps, and no
   * sleep before {@code firstSleepIndex}.
   */
  private BitSet collectSparseSteps(Predicate<Transaction> isKept, int firstSleepIndex) {
    BitSet indexes = collectSteps(isKept);
    Map<Map.Entry<Integer, Action>, Unit> lastByGap = new HashMap<>();
    streamOtherUnits(indexes.nextSetBit(0))
        .filter(unit -> unit.kind() != Unit.Kind.PREEMPTION)
        .filter(
            unit ->
                unit.getFirstIndex() >= firstSleepIndex
                    || !(history.getStep(unit.getFirstIndex()).action() instanceof Action.Sleep))
        .forEach(
            unit -> {
              int index = unit.stepIndexes().getInt(0);
              lastByGap.put(
                  Map.entry(indexes.nextSetBit(index), history.getStep(index).action()), unit);
            });
    lastByGap.values().forEach(unit -> setIndexes(indexes, unit.stepIndexes()));
    return indexes;
  }

  /**
   * Returns a sparse slice in which each other commit from {@code startIndex} on is replaced by a
   * filler transaction, up to {@code limit} between two kept steps.
   */
  private Schedule sliceWithFiller(int startIndex, int limit, IntFunction<String> formatKeySuffix) {
    BitSet indexes = collectSparseSteps(writesInWindow(), Integer.MAX_VALUE);
    int[] keptIndexes = history.addSetUpIndexes(indexes);
    int[] fillerCounts = new int[keptIndexes.length + 1];
    for (Transaction transaction : transactions.listTransactions()) {
      if (transaction.endIndex() >= startIndex
          && !indexes.get(transaction.id())
          && commitsWrite(transaction)) {
        int position = Arrays.binarySearch(keptIndexes, transaction.endIndex());
        fillerCounts[position < 0 ? ~position : position + 1]++;
      }
    }
    return Insertions.insertFiller(
        history.selectSteps(keptIndexes),
        index -> Math.min(limit, fillerCounts[index]),
        formatKeySuffix);
  }
}
