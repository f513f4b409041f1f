package isofarm.standin.engine;

import java.util.SortedMap;

/** The keys with {@code start <= key < end}; empty if {@code end} is not above {@code start}. */
public record KeyRange(String start, String end) {
  public boolean containsKey(String key) {
    return start.compareTo(key) <= 0 && key.compareTo(end) < 0;
  }

  /** Returns the view of {@code map} that lies in this range. */
  public <V> SortedMap<String, V> selectEntries(SortedMap<String, V> map) {
    return map.subMap(start, start.compareTo(end) < 0 ? end : start);
  }
}
