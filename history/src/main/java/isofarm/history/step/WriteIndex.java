package isofarm.history.step;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The writes of a history by key, so that cutting it for one proof does not scan all of it. */
final class WriteIndex {
  private final Map<String, List<Write>> writesByKey = new HashMap<>();

  /**
   * {@code isRevocable} says that a later reply of the transaction can show that it had no effect.
   */
  private record Write(Transaction transaction, Request request, boolean isRevocable) {}

  WriteIndex(List<Step> steps, List<Transaction> transactions) {
    Effects effects = new Effects(steps, transactions);
    for (Transaction transaction : transactions) {
      boolean hasSavepoint =
          transaction.operations().stream()
              .anyMatch(each -> each.request().verb().namesSavepoint());
      for (Statement operation : transaction.operations()) {
        Request request = operation.request();
        if (request.verb() == Verb.DELETERANGE) {
          for (String key : effects.listDeletedKeys(operation)) {
            addWrite(new Write(transaction, new Request(Verb.DELETE, key, ""), hasSavepoint));
          }
        } else if (request.verb().isWrite()) {
          addWrite(new Write(transaction, request, hasSavepoint || request.verb() == Verb.PUTIF));
        }
      }
    }
  }

  private void addWrite(Write write) {
    writesByKey.computeIfAbsent(write.request().first(), unused -> new ArrayList<>()).add(write);
  }

  /**
   * Returns the last index, at least {@code lastIndex}, of the shortest prefix in which reads of
   * {@code keys} imply what they do in the whole history.
   */
  int extendPrefix(int lastIndex, Set<String> keys) {
    int endIndex = lastIndex;
    List<Transaction> deleters = new ArrayList<>();
    for (String key : keys) {
      List<Write> writes = writesByKey.getOrDefault(key, List.of());
      boolean isRegular =
          writes.stream().noneMatch(Write::isRevocable)
              && areRegular(writes.stream().map(Write::request).toList());
      for (Write write : writes) {
        // What a read of an irregular key implies depends on all its writes and their outcomes.
        if (!isRegular) {
          endIndex = Math.max(endIndex, write.transaction().endIndex());
        } else if (write.request().verb() == Verb.DELETE) {
          deleters.add(write.transaction());
        }
      }
    }
    // A prefix that cut off the reply to a COMMIT would let its delete explain a cited nil read.
    deleters.sort(Comparator.comparingLong(Transaction::id));
    for (Transaction deleter : deleters) {
      if (deleter.id() <= endIndex) {
        endIndex = Math.max(endIndex, deleter.endIndex());
      }
    }
    return endIndex;
  }

  /** Returns false if {@code writes} repeat a value, or have appends but do not form a list. */
  private static boolean areRegular(List<Request> writes) {
    List<String> values =
        writes.stream().filter(write -> write.verb() != Verb.DELETE).map(Request::second).toList();
    return Set.copyOf(values).size() == values.size()
        && (writes.stream().allMatch(Request::appendsElement)
            || writes.stream().noneMatch(write -> write.verb() == Verb.APPEND));
  }
}
