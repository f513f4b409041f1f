package isofarm.standin.mvcc;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The keys and ranges that a serializable transaction read from its snapshot. */
final class ReadMarkers {
  private static final int PROMOTION_THRESHOLD = 16;
  private static final int MARKER_PREFIX_BYTES = 32;

  private final Set<Bug> bugs;
  private final Set<String> keys = new HashSet<>();
  private final List<KeyRange> ranges = new ArrayList<>();

  ReadMarkers(Set<Bug> bugs) {
    this.bugs = bugs;
  }

  void markKey(String key) {
    boolean isTruncated =
        bugs.contains(Bug.TRUNCATED_READ_MARKER) && key.length() > MARKER_PREFIX_BYTES;
    keys.add(isTruncated ? key.substring(0, MARKER_PREFIX_BYTES) : key);
  }

  void markRange(KeyRange range, Set<String> returnedKeys) {
    if (bugs.contains(Bug.PHANTOM)) {
      keys.addAll(returnedKeys);
    } else {
      ranges.add(range);
    }
  }

  /**
   * Shrinks the markers before they outlive their transaction. Those of {@code writtenKeys} are
   * redundant under first-committer-wins, and many keys are promoted to one enclosing range.
   */
  void compactMarkers(Set<String> writtenKeys) {
    keys.removeAll(writtenKeys);
    if (keys.size() > PROMOTION_THRESHOLD) {
      String lastKey = Collections.max(keys);
      String end = bugs.contains(Bug.PROMOTION_DROPS_LAST_KEY) ? lastKey : lastKey + '\0';
      ranges.add(new KeyRange(Collections.min(keys), end));
      keys.clear();
    }
  }

  boolean coversKey(String key) {
    for (int index = 0; index < ranges.size(); index++) {
      if (ranges.get(index).containsKey(key)) {
        return true;
      }
    }
    return keys.contains(key);
  }

  boolean coversAnyKey(Collection<String> candidateKeys) {
    for (String key : candidateKeys) {
      if (coversKey(key)) {
        return true;
      }
    }
    return false;
  }
}
