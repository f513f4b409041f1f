package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Keeps garbage replies out of a history if they are large enough to exhaust the memory. */
final class ReplySizeCheck {
  /** Up to this total, garbage replies stay in the history, where the checker reports them. */
  private static final int MAX_GARBAGE_BYTES = 1 << 20;

  private static final int MAX_UNCHECKED_BYTES = 1 << 10;

  /** An error text may have a stack trace. */
  private static final int MAX_UNCHECKED_ERROR_BYTES = 32 << 10;

  static final TargetFailure FAILURE =
      new TargetFailure.ErrorReply(
          "the target sent a reply of over 1 MiB, more than was written to the requested keys");

  /** The bytes that the first {@link #indexedStepCount} steps wrote. */
  private final NavigableMap<String, Long> writtenBytesByKey = new TreeMap<>();

  private int indexedStepCount;
  private long garbageBytes;

  /**
   * Returns whether, with {@code reply} to {@code request}, too many bytes came in replies that are
   * larger than the run's {@code steps} explain.
   */
  boolean isOversized(Request request, Reply reply, Supplier<List<Step>> steps) {
    long byteCount = countBytes(reply);
    if (byteCount
            <= (reply instanceof Reply.Failure ? MAX_UNCHECKED_ERROR_BYTES : MAX_UNCHECKED_BYTES)
        || byteCount <= countWrittenBytes(request, steps.get())) {
      return false;
    }
    garbageBytes += byteCount;
    return garbageBytes > MAX_GARBAGE_BYTES;
  }

  private long countWrittenBytes(Request request, List<Step> steps) {
    for (; indexedStepCount < steps.size(); indexedStepCount++) {
      if (steps.get(indexedStepCount).action() instanceof Request write && write.verb().isWrite()) {
        writtenBytesByKey.merge(
            write.first(), (long) write.first().length() + write.second().length(), Long::sum);
      }
    }
    long byteCount = 0;
    for (Map.Entry<String, Long> entry : writtenBytesByKey.tailMap(request.first()).entrySet()) {
      if (!request.coversKey(entry.getKey())) {
        break;
      }
      byteCount += entry.getValue();
    }
    return byteCount;
  }

  private static long countBytes(Reply reply) {
    if (reply instanceof Reply.Rows rows) {
      return rows.keysAndValues().stream().mapToLong(String::length).sum();
    } else if (reply instanceof Reply.Failure error) {
      return error.text().length();
    }
    return reply instanceof Reply.Value value ? value.text().length() : 0;
  }
}
