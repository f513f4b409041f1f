package isofarm.shrinker.phenomenon;

import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Effect;
import isofarm.history.step.Effects;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recorded steps, indexed by transaction and by key. */
public final class Trace {
  private final Schedule schedule;
  private final List<Step> steps;
  private final Transactions transactions;
  private final Map<Integer, Integer> firstIdsBySession = new HashMap<>();
  private final NavigableMap<String, KeyHistory> histories = new TreeMap<>();

  private @Nullable String unusedName;

  /** Only a range delete needs it. */
  private @Nullable Map<String, Integer> firstCommitIndexesByKey;

  public Trace(Schedule schedule) {
    this.schedule = schedule;
    steps = schedule.getSteps();
    transactions = Transactions.splitSteps(steps);
    for (Step step : steps) {
      if (step.isOperation() && step.request().verb().hasOneKey()) {
        getKeyHistory(step.request().first());
      }
    }
    Effects effects = new Effects(steps, listTransactions());
    for (Transaction transaction : listTransactions()) {
      firstIdsBySession.putIfAbsent(transaction.session(), transaction.id());
      List<Effect> operations = removeEmptyDeletes(transaction, effects.listEffects(transaction));
      boolean isReadOnly =
          operations.stream().noneMatch(effect -> effect.source().request().verb().isWrite());
      for (Effect operation : operations) {
        if (!(operation.reply() instanceof Reply.Failure)) {
          addOperation(transaction, operation, isReadOnly);
        }
      }
    }
  }

  /**
   * Returns {@code effects} without the deletes of keys that cannot have had a row. An engine that
   * looks for the row first writes nothing there, and so detects no conflict.
   */
  private List<Effect> removeEmptyDeletes(Transaction transaction, List<Effect> effects) {
    List<Effect> kept = new ArrayList<>(effects.size());
    for (Effect effect : effects) {
      String key = effect.request().first();
      if (effect.request().verb() != Verb.DELETE
          || effect.reply().equals(Reply.ROW_DELETED)
          || !transaction.isCommitted()
          || findFirstCommitIndex(key) < transaction.endIndex()
          || kept.stream().anyMatch(earlier -> writesValue(earlier.request(), key))) {
        kept.add(effect);
      }
    }
    return kept;
  }

  private static boolean writesValue(Request request, String key) {
    return request.verb().carriesValue() && request.first().equals(key);
  }

  /** Returns the least {@link Access#commitIndex} of the puts and appends of {@code key}. */
  private int findFirstCommitIndex(String key) {
    if (firstCommitIndexesByKey == null) {
      firstCommitIndexesByKey = new HashMap<>();
      for (Transaction transaction : listTransactions()) {
        int commitIndex = findCommitIndex(transaction);
        for (Statement operation : transaction.operations()) {
          if (operation.request().verb().carriesValue()) {
            firstCommitIndexesByKey.merge(operation.request().first(), commitIndex, Math::min);
          }
        }
      }
    }
    return firstCommitIndexesByKey.getOrDefault(key, countSteps());
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public ScheduleEditor createEditor() {
    return new ScheduleEditor(schedule);
  }

  public FaultLog getFaults() {
    return transactions.getFaults();
  }

  /** Returns the faults that have started, and not ended, before the step at {@code index}. */
  public List<Action> listActiveFaults(int index) {
    return getFaults().getEndIndexesByFault().headMap(index).entrySet().stream()
        .filter(fault -> fault.getValue() > index)
        .map(fault -> getStep(fault.getKey()).action())
        .toList();
  }

  /** Returns {@code startIndex} and the RESUME steps of its statement. */
  public IntList listStatementSteps(int startIndex) {
    return IntArrayList.toList(
        IntStream.range(startIndex, countSteps())
            .filter(index -> getStep(index).session() == getStep(startIndex).session())
            .takeWhile(index -> index == startIndex || getStep(index).hasVerb(Verb.RESUME)));
  }

  /** Returns nothing if the cited operation failed. */
  Optional<Access> findAccess(Observation cited) {
    int stepIndex = transactions.getStatement(cited).stepIndex();
    KeyHistory history = getKeyHistory(cited.key());
    return Stream.concat(history.getWrites().stream(), history.getReads().stream())
        .filter(
            access ->
                access.stepIndex() == stepIndex
                    && access.verb().isWrite() == cited.verb().isWrite())
        .findFirst();
  }

  public List<Step> getSteps() {
    return steps;
  }

  public Step getStep(int index) {
    return steps.get(index);
  }

  public int countSteps() {
    return steps.size();
  }

  public List<Transaction> listTransactions() {
    return transactions.listTransactions();
  }

  public @Nullable Transaction findTransaction(int stepIndex) {
    return transactions.findTransactionOfStep(stepIndex);
  }

  /** Returns the index of the step that a RESUME continues, or else {@code stepIndex}. */
  public int getStatementStart(int stepIndex) {
    return transactions.getStatementStart(stepIndex);
  }

  Collection<KeyHistory> listKeyHistories() {
    return histories.values();
  }

  /** Returns whether the step at {@code index} is the only access of its key. */
  public boolean hasPrivateKey(int index) {
    Step step = getStep(index);
    if (!step.isOperation() || !step.request().verb().hasOneKey()) {
      return false;
    }
    KeyHistory history = getKeyHistory(step.request().first());
    // A scan of a key that is never written has no relation to other reads of it.
    return Stream.concat(history.getWrites().stream(), history.getReads().stream())
        .allMatch(
            access ->
                access.stepIndex() == index
                    || (access.verb() == Verb.SCAN && history.getWrites().isEmpty()));
  }

  /** Returns whether the step at {@code index} is a PUT whose value is empty or written twice. */
  public boolean hasAmbiguousValue(int index) {
    if (!getStep(index).hasVerb(Verb.PUT)) {
      return false;
    }
    Request put = getStep(index).request();
    return put.second().isEmpty()
        || getKeyHistory(put.first()).getWrites().stream()
            .anyMatch(other -> other.stepIndex() != index && put.second().equals(other.value()));
  }

  public boolean isPrivateRead(int index) {
    return getStep(index).hasVerb(Verb.GET) && hasPrivateKey(index);
  }

  /** Returns whether the step at {@code index} paused, and another session ran meanwhile. */
  public boolean isPausedSwitch(int index) {
    return Reply.isYield(getStep(index).reply())
        && index + 1 < countSteps()
        && (getStep(index + 1).session() != getStep(index).session()
            || IntStream.range(0, index)
                .anyMatch(earlier -> earlier + getStep(earlier).delay() == index));
  }

  /** Returns whether an earlier transaction ran on the session of {@code transaction}. */
  public boolean reusesSession(Transaction transaction) {
    return firstIdsBySession.getOrDefault(transaction.session(), 0) < transaction.id();
  }

  /** Returns whether no other step lies between the steps of {@code transaction}. */
  public static boolean isSerial(Transaction transaction) {
    int count = transaction.stepIndexes().size();
    return transaction.stepIndexes().getInt(count - 1) - transaction.id() < count;
  }

  /** Returns the value of {@link Access#commitIndex} for {@code transaction}. */
  public int findCommitIndex(Transaction transaction) {
    for (int index : transaction.stepIndexes()) {
      Step step = getStep(index);
      if (step.hasVerb(Verb.COMMIT)
          || step.hasVerb(Verb.ROLLBACK)
          || step.reply() instanceof Reply.Failure) {
        return index;
      }
    }
    return countSteps();
  }

  /** Returns a name that is no prefix of a key or a value of the trace. */
  public String findUnusedName() {
    if (unusedName != null) {
      return unusedName;
    }
    unusedName =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "u" + number + "u")
            .filter(
                name ->
                    steps.stream()
                        .filter(Step::isOperation)
                        .map(Step::request)
                        .noneMatch(
                            each ->
                                each.first().startsWith(name) || each.second().startsWith(name)))
            .findFirst()
            .orElseThrow();
    return unusedName;
  }

  /** Returns a PUT of a new value. Its terminator keeps it distinct from appended elements. */
  public Request createPut(String key) {
    return new Request(Verb.PUT, key, findUnusedName() + Request.ELEMENT_TERMINATOR);
  }

  private KeyHistory getKeyHistory(String key) {
    return histories.computeIfAbsent(key, unusedKey -> new KeyHistory());
  }

  private void addOperation(Transaction transaction, Effect operation, boolean isReadOnly) {
    Request request = operation.request();
    Map<String, @Nullable String> values = new HashMap<>();
    if (operation.reply() instanceof Reply.Rows rows) {
      histories.tailMap(request.first()).keySet().stream()
          .takeWhile(request::coversKey)
          .forEach(key -> values.put(key, null));
      for (int index = 0; index + 1 < rows.keysAndValues().size(); index += 2) {
        values.put(rows.keysAndValues().get(index), rows.keysAndValues().get(index + 1));
      }
    } else if (request.verb() == Verb.PUT || request.verb() == Verb.APPEND) {
      values.put(request.first(), request.second());
    } else {
      values.put(
          request.first(), operation.reply() instanceof Reply.Value value ? value.text() : null);
    }
    int firstReplyIndex = getReplyIndex(transaction.operations().get(0));
    int commitIndex = findCommitIndex(transaction);
    values.forEach(
        (key, value) ->
            getKeyHistory(key)
                .addAccess(
                    new Access(
                        transaction,
                        request.verb(),
                        key,
                        value,
                        operation.getStepIndex(),
                        getReplyIndex(operation.source()),
                        firstReplyIndex,
                        commitIndex,
                        isReadOnly)));
  }

  private int getReplyIndex(Statement statement) {
    int index = statement.replyStepIndex();
    return Math.min(index + getStep(index).delay(), countSteps() - 1);
  }
}
