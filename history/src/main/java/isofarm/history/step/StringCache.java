package isofarm.history.step;

import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache through which equal strings share one object. Threads may race on an entry,
 * because strings are immutable.
 */
public final class StringCache {
  /** Values can have kilobytes of padding, so the hash covers only the length and a prefix. */
  private static final int HASHED_CHARACTERS = 32;

  private final @Nullable String[] entries;

  /** Creates a cache with 2 to the power of {@code indexBits} entries. */
  public StringCache(int indexBits) {
    entries = new String[1 << indexBits];
  }

  String internString(String text) {
    int hash = text.length();
    for (int index = Math.min(text.length(), HASHED_CHARACTERS) - 1; index >= 0; index--) {
      hash = 31 * hash + text.charAt(index);
    }
    int entryIndex = hash & (entries.length - 1);
    String entry = entries[entryIndex];
    if (entry != null && entry.equals(text)) {
      return entry;
    }
    entries[entryIndex] = text;
    return text;
  }
}
