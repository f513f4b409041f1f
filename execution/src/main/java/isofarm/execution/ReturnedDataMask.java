package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.ReplyMask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Masks secrets in the keys and values that a target returns although the run did not write them.
 * Such a read is an anomaly with or without the mask, so no verdict changes.
 */
public final class ReturnedDataMask {
  private final ReplyMask mask;
  private final Supplier<List<Step>> stepSupplier;

  /** What the first {@link #indexedStepCount} steps wrote or appended. */
  private final Map<String, Set<String>> valuesByKey = new HashMap<>();

  private int indexedStepCount;

  public ReturnedDataMask(ReplyMask mask, Supplier<List<Step>> stepSupplier) {
    this.mask = mask;
    this.stepSupplier = stepSupplier;
  }

  public Reply maskReply(Request statement, Reply reply) {
    if (reply instanceof Reply.Value value && statement.verb() != Verb.PUTIF) {
      String masked = maskValue(statement.first(), value.text());
      return masked.equals(value.text()) ? reply : new Reply.Value(masked);
    } else if (reply instanceof Reply.Rows rows
        && rows.keysAndValues().stream().anyMatch(text -> !mask.maskBytes(text).equals(text))) {
      List<String> texts = new ArrayList<>(rows.keysAndValues());
      for (int index = 0; index + 1 < texts.size(); index += 2) {
        String key = texts.get(index);
        texts.set(index, findWrittenValues(key).isEmpty() ? mask.maskBytes(key) : key);
        texts.set(index + 1, maskValue(key, texts.get(index + 1)));
      }
      return new Reply.Rows(List.copyOf(texts));
    }
    return reply;
  }

  private String maskValue(String key, String value) {
    String masked = mask.maskBytes(value);
    return masked.equals(value) || isConcatenation(value, findWrittenValues(key)) ? value : masked;
  }

  private static boolean isConcatenation(String value, Set<String> parts) {
    int[] lengths = parts.stream().mapToInt(String::length).distinct().toArray();
    BitSet partEnds = new BitSet();
    for (int start = 0; start >= 0; start = partEnds.nextSetBit(start + 1)) {
      for (int length : lengths) {
        int end = start + length;
        if (end <= value.length() && parts.contains(value.substring(start, end))) {
          partEnds.set(end);
        }
      }
    }
    return partEnds.get(value.length());
  }

  private Set<String> findWrittenValues(String key) {
    List<Step> steps = stepSupplier.get();
    for (; indexedStepCount < steps.size(); indexedStepCount++) {
      if (steps.get(indexedStepCount).action() instanceof Request write && write.verb().isWrite()) {
        valuesByKey.computeIfAbsent(write.first(), unused -> new HashSet<>()).add(write.second());
      }
    }
    return valuesByKey.getOrDefault(key, Set.of());
  }
}
