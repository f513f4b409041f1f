package isofarm.execution;

import isofarm.config.Limit;
import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Request;
import java.util.EnumMap;
import java.util.Map;

/** The quantities of one transaction that its requests determine. */
public final class TransactionSize {
  /** Room for the key prefix that stands in for RESET, which the driver adds. */
  private static final int KEY_PREFIX_BYTES =
      KeyPrefix.forReset(KeyPrefix.MAX_RESET_COUNT).text().length();

  private final Map<Limit, Long> quantities = new EnumMap<>(Limit.class);

  private final int keyPrefixBytes;

  public TransactionSize() {
    this(KEY_PREFIX_BYTES);
  }

  /** Creates an empty size, to each of whose keys the driver adds {@code keyPrefixBytes}. */
  public TransactionSize(int keyPrefixBytes) {
    this.keyPrefixBytes = keyPrefixBytes;
  }

  public void addOperation(Request operation) {
    long keyBytes = (long) operation.first().length() + keyPrefixBytes;
    long secondBytes = operation.second().length();
    quantities.merge(Limit.TRANSACTION_OPERATIONS, 1L, Long::sum);
    quantities.merge(Limit.KEY_BYTES, keyBytes, Math::max);
    if (operation.verb().hasRange()) {
      quantities.merge(Limit.KEY_BYTES, secondBytes + keyPrefixBytes, Math::max);
    }
    if (operation.verb().isWrite()) {
      quantities.merge(Limit.TRANSACTION_WRITES, 1L, Long::sum);
      quantities.merge(Limit.TRANSACTION_BYTES, keyBytes + secondBytes, Long::sum);
    }
    if (operation.verb().carriesValue()) {
      quantities.merge(
          Limit.VALUE_BYTES, Math.max(secondBytes, operation.condition().length()), Math::max);
    }
  }

  public boolean exceedsAnyLimit(Map<Limit, Long> limits) {
    return limits.entrySet().stream()
        .anyMatch(limit -> quantities.getOrDefault(limit.getKey(), 0L) > limit.getValue());
  }
}
