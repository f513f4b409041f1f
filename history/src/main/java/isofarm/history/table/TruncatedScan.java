package isofarm.history.table;

/**
 * A scan that has no nil access for the keys from {@code startKey} to before {@code endKey} that
 * are first written after {@code transaction} ended.
 */
public record TruncatedScan(int transaction, String startKey, String endKey) {}
