package isofarm.search.audit;

import isofarm.config.Limit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sizes the transactions and keys of an audit, so that a target with {@code limits} accepts them.
 */
record AuditLimits(Map<Limit, Long> limits) {
  private static final int MAX_SHARD_PREFIX_BYTES = 16;

  /** An audit's number and a key's index, with their separators. */
  private static final int KEY_SUFFIX_BYTES = 12;

  private static final int VALUE_BYTES = 4;

  /** Returns the number of writes that one transaction may have. */
  int getWriteCount() {
    int writeBytes = MAX_SHARD_PREFIX_BYTES + KEY_SUFFIX_BYTES + VALUE_BYTES;
    return IntStream.of(
            WriteAudit.KEYS_PER_TRANSACTION,
            getLimit(Limit.TRANSACTION_WRITES),
            getOperationCount(),
            Math.max(2, getLimit(Limit.TRANSACTION_BYTES) / writeBytes))
        .min()
        .orElseThrow();
  }

  /**
   * Returns whether a transaction may read two keys and write one, or write a key and its witness.
   */
  boolean allowsWitness() {
    return getWriteCount() >= 2 && getOperationCount() >= 3;
  }

  int getOperationCount() {
    return getLimit(Limit.TRANSACTION_OPERATIONS);
  }

  /**
   * Returns the prefix of the new keys of audit {@code number}, in the range shard of {@code key}.
   */
  String createKeyPrefix(String key, int number) {
    int length =
        Math.max(0, Math.min(MAX_SHARD_PREFIX_BYTES, getLimit(Limit.KEY_BYTES) - KEY_SUFFIX_BYTES));
    return key.replaceFirst("(?s)(\\p{Graph}{0," + length + "}).*", "$1") + "~audit" + number + ".";
  }

  List<List<String>> partitionKeys(List<String> keys) {
    int size = getWriteCount();
    return IntStream.iterate(0, start -> start < keys.size(), start -> start + size)
        .mapToObj(start -> keys.subList(start, Math.min(keys.size(), start + size)))
        .toList();
  }

  private int getLimit(Limit limit) {
    return (int) Math.min(Integer.MAX_VALUE, limits.getOrDefault(limit, Long.MAX_VALUE));
  }
}
