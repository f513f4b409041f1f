package isofarm.checker.exact;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The values that the keys of a part can have, as far as its reads distinguish them. A value is a
 * prefix of some results, or equivalent to every other value that is none. It has no text, so the
 * cost of a search state does not depend on the size of the written values.
 */
final class ValueTable {
  /** An interned value of one key. */
  static final class Value {
    final int id;
    final int key;
    final boolean isPresent;

    /** The mask of the reads whose result starts with this value, which appends can complete. */
    final long prefixReads;

    /** The mask of the reads that this value explains. */
    final long matchedReads;

    private final int length;
    private final IdentityHashMap<Member.Write, Value> successors = new IdentityHashMap<>(2);

    private Value(int id, Prefix prefix, boolean isPresent, long matchedReads) {
      this.id = id;
      this.isPresent = isPresent;
      this.matchedReads = matchedReads;
      key = prefix.key;
      prefixReads = prefix.reads;
      length = prefix.length;
    }
  }

  /** The first {@code length} characters of the results of {@code reads}. */
  private record Prefix(int key, long reads, int length) {}

  private final List<List<Member.Read>> readsOfKey = new ArrayList<>();
  private final Map<Prefix, Value> presentValues = new HashMap<>();
  private final Value[] absentValues;
  private final Value[] unreadValues;

  ValueTable(List<Member> members, int keyCount) {
    absentValues = new Value[keyCount];
    unreadValues = new Value[keyCount];
    for (int key = 0; key < keyCount; key++) {
      readsOfKey.add(new ArrayList<>());
    }
    members.forEach(member -> member.reads.forEach(read -> readsOfKey.get(read.key()).add(read)));
    for (int key = 0; key < keyCount; key++) {
      long reads = 0;
      long matchedReads = 0;
      for (Member.Read read : readsOfKey.get(key)) {
        reads |= read.bit();
        matchedReads |= read.matchesValue(null) ? read.bit() : 0;
      }
      absentValues[key] = new Value(0, new Prefix(key, reads, 0), false, matchedReads);
      unreadValues[key] = internValue(new Prefix(key, 0, 0));
    }
  }

  /** Returns the initial value of each key. */
  Value[] listAbsentValues() {
    return absentValues.clone();
  }

  /** Returns one value for all those that none of {@code pendingReads} can observe. */
  Value normalizeValue(Value value, long pendingReads) {
    return value.isPresent && (value.prefixReads & pendingReads) == 0
        ? unreadValues[value.key]
        : value;
  }

  Value applyWrite(Value value, Member.Write write) {
    String text = write.text();
    if (text == null) {
      return absentValues[value.key];
    }
    Value base = write.isAppend() ? value : absentValues[value.key];
    Value successor = base.successors.get(write);
    if (successor == null) {
      long reads = 0;
      for (Member.Read read : readsOfKey.get(base.key)) {
        if ((base.prefixReads & read.bit()) != 0
            && read.result() != null
            && read.result().startsWith(text, base.length)) {
          reads |= read.bit();
        }
      }
      successor =
          internValue(new Prefix(base.key, reads, reads == 0 ? 0 : base.length + text.length()));
      base.successors.put(write, successor);
    }
    return successor;
  }

  private Value internValue(Prefix prefix) {
    Value value = presentValues.get(prefix);
    if (value == null) {
      long matchedReads = 0;
      for (Member.Read read : readsOfKey.get(prefix.key)) {
        if (read.acceptsAnyValue()
            || ((prefix.reads & read.bit()) != 0 && read.matchesPrefix(prefix.length))) {
          matchedReads |= read.bit();
        }
      }
      value = new Value(presentValues.size() + 1, prefix, true, matchedReads);
      presentValues.put(prefix, value);
    }
    return value;
  }
}
