package isofarm.config;

import java.util.regex.Pattern;

/**
 * Decides which values of a name that ends in {@code key} or {@code token} select a mode of the
 * target. A mode is stored with its build, and makes no file secret. Any other value is a
 * credential, so a doubt causes no leak (journal/bug-key-options-break-waived-builds.md).
 */
final class KeyModes {
  /** The end of a name such as {@code --fencing-token}, which need not be that of a credential. */
  private static final Pattern AMBIGUOUS_NAME =
      Pattern.compile(
          "(?is)(?!.*(access|admin|api|auth|crypt|encryption|license|master|private|secret|signing)[-_]?(key|token)\\W*$).*(key|token)\\W*");

  /** One short word or number has too few values to be a key, and a file's path is none. */
  private static final Pattern MODE_VALUE =
      Pattern.compile(
          "([A-Za-z][a-z_-]{0,7}|[A-Z_-]{1,8})\\d?|\\d{1,4}|[\\w./-]+\\.(der|jks|key|p12|pem)");

  /**
   * The name of a key of the data, such as {@code --shard-key}, of a pass over the data, such as
   * {@code compaction_pass}, or of an amount per key, pass or token.
   */
  private static final Pattern DATA_KEY_NAME =
      Pattern.compile(
          "(?s).*((?<![A-Za-z])|(?<=[a-z])(?=[A-Z][a-z]))(?i:(cache|clustering|column|dedup|dist|distribution|end|first|foreign|idempotency|index|last|lookup|max|min|order|ordering|partition|partitioning|per|prefix|primary|range|record|routing|row|shard|sharding|sort|sorting|split|start|table|unique)[-_.]?key|(checkpoint|cleanup|compact|compaction|eviction|flush|gc|merge|optimizer|per|scrub|sweep|vacuum)[-_.]?pass|per[-_.]?token)\\W*");

  /** A number or the names of columns. Some services call their credential the primary key. */
  private static final Pattern DATA_KEY_VALUE =
      Pattern.compile(
          "\\d{1,10}|(?:[-_./,:]*+(?:[A-Z]?[a-z]{2,20}+|[A-Z][a-z]$|[A-Z]{2,12}+(?![A-Z])|[a-z])(?:\\d{1,2}+(?![A-Za-z\\d])|(?![a-z\\d])))++");

  private KeyModes() {}

  static boolean isDataKeyName(String label) {
    return DATA_KEY_NAME.matcher(label).matches();
  }

  static boolean isAmbiguousName(String label) {
    return AMBIGUOUS_NAME.matcher(label).matches() || isDataKeyName(label);
  }

  /** {@code label} is the key of {@code value}, or the text that precedes it. */
  static boolean isMode(String label, String value) {
    return isAmbiguousName(label)
        && (MODE_VALUE.matcher(value).matches()
            || (isDataKeyName(label) && DATA_KEY_VALUE.matcher(value).matches()));
  }
}
