package isofarm.checker.verifier;

import java.util.HashMap;
import java.util.Map;

/** Summarizes the writes of each cited key once, however many edges cite it. */
final class KeyIndex {

  private final RecordedHistory history;
  private final Map<String, KeyWrites> writesOfKey = new HashMap<>();

  KeyIndex(RecordedHistory history) {
    this.history = history;
  }

  RecordedHistory getHistory() {
    return history;
  }

  KeyWrites getWrites(String key) {
    return writesOfKey.computeIfAbsent(key, unused -> new KeyWrites(history, key));
  }
}
