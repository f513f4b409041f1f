package isofarm.history.jepsen;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.Symbols;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/**
 * The registers that an {@code :init} operation sets before all transactions. The checker's initial
 * version of a key is nil, so the two are exchanged: a read of the initial value is added as a nil
 * read, and a nil read as a read of a value that nothing writes. {@link
 * History#restoreInitialValue} undoes that in a proof.
 */
final class InitialState {
  private final History history;
  private final Int2IntOpenHashMap tokensByKey = new Int2IntOpenHashMap();

  /** The keys whose initial version a later one may equal, or that are lists. */
  private final BitSet uncheckedKeys = new BitSet();

  InitialState(History history) {
    this.history = history;
  }

  /** {@code entries} alternates the tokens of keys and of their values. */
  void setEntries(IntList entries) {
    Symbols symbols = history.getSymbols();
    for (int index = 0; index < entries.size(); index += 2) {
      int key = symbols.internKey(entries.getInt(index));
      int token = entries.getInt(index + 1);
      tokensByKey.put(key, token);
      history.setInitialValue(key, token);
    }
  }

  boolean containsKey(int key) {
    return !tokensByKey.isEmpty() && tokensByKey.containsKey(key);
  }

  /** Adds a register read of an initialized {@code key}; {@code token} is {@code NONE} for nil. */
  void addRead(int operation, int key, int token) {
    if (token == tokensByKey.get(key)) {
      history.addNilAccess(operation, Verb.GET, key);
    } else {
      history.addValueAccess(
          operation,
          Verb.GET,
          key,
          token == NONE ? history.getSymbols().internText(History.ABSENT_VALUE) : token);
    }
  }

  boolean isInitialValue(int key, int token) {
    return tokensByKey.get(key) == token;
  }

  void excludeKey(int key) {
    uncheckedKeys.set(key);
  }

  void recordOmissions() {
    if (!uncheckedKeys.isEmpty()) {
      history.markSkippedWrites(uncheckedKeys);
      history.addOmission(
          "a key of :init that is a list, is deleted or gets its initial value again is not checked: "
              + history.getSymbols().formatKeys(uncheckedKeys));
    }
  }
}
