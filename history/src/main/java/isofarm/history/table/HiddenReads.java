package isofarm.history.table;

import isofarm.history.proof.Observation;
import isofarm.history.step.Effect;
import isofarm.history.step.Effects;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.SavepointStack;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows what one transaction knows about each key, to find its {@link HiddenRead}s. */
final class HiddenReads {
  /**
   * The latest write of a key, or without one the latest read of a value.
   *
   * @param isCertain false for a delete that may have found no row, and so may have locked none
   */
  private record Premise(Observation access, boolean isCertain) {}

  /** The premise that {@code key} had before an operation. */
  private record Change(String key, @Nullable Premise previous) {}

  private final Transaction transaction;
  private final NavigableMap<String, Premise> premisesByKey = new TreeMap<>();
  private final Deque<Change> changes = new ArrayDeque<>();
  private final List<HiddenRead> hiddenReads = new ArrayList<>();

  private HiddenReads(Transaction transaction) {
    this.transaction = transaction;
  }

  static List<HiddenRead> findHiddenReads(Transaction transaction, Effects effects) {
    if (!transaction.isCommitted() || !mayHaveHiddenRead(transaction)) {
      return List.of();
    }
    BitSet undoneIndexes = Objects.requireNonNull(Effects.findUndoneOperations(transaction));
    HiddenReads finder = new HiddenReads(transaction);
    SavepointStack savepoints = new SavepointStack();
    for (int index = 0; index < transaction.operations().size(); index++) {
      Statement statement = transaction.operations().get(index);
      Request request = statement.request();
      if (request.verb() == Verb.SAVEPOINT) {
        savepoints.addSavepoint(request.first(), finder.changes.size());
      } else if (request.verb() == Verb.ROLLBACKTO) {
        finder.undoChanges(savepoints.rollBackTo(request.first()));
      } else if (request.verb() == Verb.PUTIF && statement.reply().equals(Reply.MISMATCHED)) {
        finder.checkMismatch(index, request);
      } else {
        for (Effect effect : effects.lowerStatement(index, statement)) {
          finder.applyEffect(effect, undoneIndexes.get(index));
        }
      }
    }
    return finder.hiddenReads;
  }

  private static boolean mayHaveHiddenRead(Transaction transaction) {
    List<Statement> operations = transaction.operations();
    for (int index = 1; index < operations.size(); index++) {
      Statement statement = operations.get(index);
      Verb verb = statement.request().verb();
      if (verb == Verb.ROLLBACKTO
          || (verb == Verb.PUTIF && statement.reply().equals(Reply.MISMATCHED))
          || (verb == Verb.DELETE && statement.reply().equals(Reply.ROW_DELETED))) {
        return true;
      }
    }
    return false;
  }

  private void undoChanges(int keptCount) {
    while (changes.size() > keptCount) {
      Change change = changes.pop();
      premisesByKey.compute(change.key, (key, undone) -> change.previous);
    }
  }

  private void checkMismatch(int index, Request request) {
    Premise premise = premisesByKey.get(request.first());
    // A SQL update to the present value may count no row.
    if (premise != null
        && !request.second().equals(request.condition())
        && premise.access.verb() != Verb.APPEND
        && request.condition().equals(premise.access.value())) {
      addHiddenRead(premise, index, Verb.PUTIF, request.condition());
    }
  }

  private void applyEffect(Effect effect, boolean isUndone) {
    Request request = effect.request();
    if (request.verb().isWrite()) {
      applyWrite(effect);
      return;
    }
    Map<String, String> rows = new HashMap<>();
    if (effect.reply() instanceof Reply.Value value) {
      rows.put(request.first(), value.text());
    } else if (effect.reply() instanceof Reply.Rows reply) {
      for (int cell = 0; cell < reply.keysAndValues().size(); cell += 2) {
        rows.putIfAbsent(reply.keysAndValues().get(cell), reply.keysAndValues().get(cell + 1));
      }
    }
    String end = request.verb().hasRange() ? request.second() : request.first() + '\0';
    if (isUndone && request.first().compareTo(end) < 0) {
      premisesByKey
          .subMap(request.first(), end)
          .forEach((key, premise) -> checkUndoneRead(premise, effect, rows.get(key)));
    }
    rows.forEach(
        (key, value) -> {
          if (!premisesByKey.containsKey(key)) {
            setPremise(effect, key, value, true);
          }
        });
  }

  private void checkUndoneRead(Premise premise, Effect read, @Nullable String result) {
    String expected = premise.access.value();
    boolean isConsistent =
        (premise.access.verb() == Verb.APPEND && result != null)
            ? result.endsWith(Objects.requireNonNull(expected))
            : Objects.equals(result, expected);
    if (premise.isCertain && !isConsistent) {
      addHiddenRead(premise, read.operation(), read.request().verb(), result);
    }
  }

  private void applyWrite(Effect write) {
    String key = write.request().first();
    if (write.request().verb() != Verb.DELETE) {
      setPremise(write, key, write.request().second(), true);
      return;
    }
    Premise previous = premisesByKey.get(key);
    boolean holdsRow = previous != null && previous.isCertain && previous.access.verb().isWrite();
    boolean countsRow = write.reply().equals(Reply.ROW_DELETED);
    if (previous != null && holdsRow && countsRow && previous.access.verb() == Verb.DELETE) {
      addHiddenRead(previous, write.operation(), Verb.DELETE, null);
    }
    setPremise(write, key, null, holdsRow || countsRow);
  }

  private void setPremise(Effect effect, String key, @Nullable String value, boolean isCertain) {
    Observation access =
        new Observation(transaction.id(), effect.operation(), effect.request().verb(), key, value);
    changes.push(new Change(key, premisesByKey.put(key, new Premise(access, isCertain))));
  }

  private void addHiddenRead(Premise premise, int index, Verb verb, @Nullable String value) {
    Observation read = new Observation(transaction.id(), index, verb, premise.access.key(), value);
    hiddenReads.add(new HiddenRead(transaction, premise.access, read));
  }
}
