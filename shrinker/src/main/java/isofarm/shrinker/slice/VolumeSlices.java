package isofarm.shrinker.slice;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Slices that keep one effect of the unrelated traffic, in far fewer steps: its duration, its open
 * transactions or its rows. Each is the plain sparse slice if the history has little of that
 * effect.
 */
public final class VolumeSlices {
  /** A dense slice is cheap enough for fewer steps, transactions or rows. */
  private static final int MINIMUM_VOLUME = 12;

  /** A much longer transaction seldom commits on a target that aborts by chance. */
  private static final int BATCH_SIZE = 16;

  private final Schedule history;
  private final Transactions transactions;
  private final BitSet keptIndexes;
  private final int windowStart;
  private final int windowEnd;

  VolumeSlices(
      Schedule history,
      Transactions transactions,
      BitSet keptIndexes,
      int windowStart,
      int windowEnd) {
    this.history = history;
    this.transactions = transactions;
    this.keptIndexes = keptIndexes;
    this.windowStart = Math.max(0, windowStart);
    this.windowEnd = windowEnd;
  }

  /** Sleeps where the window has its last sleep, or else where it has the most omitted steps. */
  public Schedule sliceWithSleep(int millis) {
    int sleepIndex = -1;
    int longestGap = MINIMUM_VOLUME;
    int gap = 0;
    for (int index = windowStart; index <= windowEnd; index++) {
      if (!keptIndexes.get(index)) {
        gap += history.getStep(index).action() instanceof Action.Sleep ? history.countSteps() : 1;
        continue;
      }
      sleepIndex = gap > longestGap ? index : sleepIndex;
      longestGap = Math.max(longestGap, gap);
      gap = 0;
    }
    return insertSteps(
        Map.of(sleepIndex, List.of(new Step(0, new Action.Sleep(millis), Reply.OK, 0))));
  }

  /** Keeps the BEGIN and the first operation of each transaction that is open at a kept step. */
  public Schedule sliceWithOpenTransactions() {
    List<Transaction> open =
        streamOmittedTransactions()
            .filter(
                each -> {
                  int next = keptIndexes.nextSetBit(Math.max(windowStart, each.id()));
                  return next >= 0
                      && next <= windowEnd
                      && (next < each.endIndex() || isUnfinished(each));
                })
            .toList();
    BitSet indexes = (BitSet) keptIndexes.clone();
    for (Transaction transaction : open.size() < MINIMUM_VOLUME ? List.<Transaction>of() : open) {
      IntList steps = transaction.stepIndexes();
      steps.intStream().limit(2).forEach(indexes::set);
      indexes.set(steps.getInt(steps.size() - 1));
    }
    return history.selectWithSetUp(indexes);
  }

  private boolean isUnfinished(Transaction transaction) {
    Step last =
        history.getStep(transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1));
    return last.isOperation() && !(last.reply() instanceof Reply.Failure);
  }

  /** Keeps the rows that were written and deleted during the window. */
  public Schedule sliceWithWindowRows() {
    return sliceWithRows(windowStart);
  }

  public Schedule sliceWithAllRows() {
    return sliceWithRows(0);
  }

  /**
   * Replaces the commits between two kept steps by batches that write and then delete their rows.
   */
  private Schedule sliceWithRows(int startIndex) {
    Set<String> keptKeys =
        keptIndexes.stream()
            .mapToObj(history::getStep)
            .filter(Step::isOperation)
            .map(step -> step.request().first())
            .collect(Collectors.toSet());
    Map<Integer, List<Request>> writesByGap = new HashMap<>();
    streamOmittedTransactions()
        .filter(
            each ->
                each.isCommitted() && startIndex <= each.endIndex() && each.endIndex() < windowEnd)
        .forEach(
            each ->
                each.operations().stream()
                    .map(Statement::request)
                    .filter(
                        request -> request.verb().isWrite() && !keptKeys.contains(request.first()))
                    .forEach(
                        writesByGap.computeIfAbsent(
                                keptIndexes.nextSetBit(each.endIndex() + 1),
                                unused -> new ArrayList<>())
                            ::add));
    Map<Integer, List<Step>> insertions = new HashMap<>();
    writesByGap.forEach((index, writes) -> insertions.put(index, mergeWrites(writes)));
    boolean hasVolume = writesByGap.values().stream().mapToInt(List::size).sum() >= MINIMUM_VOLUME;
    return insertSteps(hasVolume ? insertions : Map.of());
  }

  private List<Step> mergeWrites(List<Request> writes) {
    Map<String, Request> inserts = new LinkedHashMap<>();
    Map<String, Request> deletes = new LinkedHashMap<>();
    for (Request write : writes) {
      deletes.remove(write.first());
      (write.verb() == Verb.DELETE ? deletes : inserts).put(write.first(), write);
    }
    Request begin = TransactionMode.findDefaultBegin(history.getSteps()).orElseThrow();
    int session = history.findUnusedSession();
    return Stream.of(inserts.values(), deletes.values())
        .flatMap(requests -> splitBatches(List.copyOf(requests)))
        .flatMap(
            requests ->
                Stream.of(List.of(begin), requests, List.of(Request.COMMIT))
                    .flatMap(Collection::stream))
        .map(request -> new Step(session, request, Reply.OK, 0))
        .toList();
  }

  private static Stream<List<Request>> splitBatches(List<Request> requests) {
    return IntStream.iterate(0, start -> start < requests.size(), start -> start + BATCH_SIZE)
        .mapToObj(start -> requests.subList(start, Math.min(requests.size(), start + BATCH_SIZE)));
  }

  private Stream<Transaction> streamOmittedTransactions() {
    return transactions.listTransactions().stream().filter(each -> !keptIndexes.get(each.id()));
  }

  /**
   * Returns the sparse slice, with {@code insertions} before the steps whose indexes are their
   * keys.
   */
  private Schedule insertSteps(Map<Integer, List<Step>> insertions) {
    Schedule.Builder builder = history.createBuilder();
    for (int index : history.addSetUpIndexes(keptIndexes)) {
      insertions.getOrDefault(index, List.of()).forEach(builder::addStep);
      builder.copyStep(index);
    }
    return builder.build();
  }
}
