package isofarm.standin.engine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The savepoints of one transaction, each with a copy of the writes that precede it. */
public final class Savepoints<V extends @Nullable Object> {
  public static final Reply UNKNOWN_NAME = Reply.Line.ofError("no such savepoint");

  private final List<String> names = new ArrayList<>();
  private final List<Map<String, V>> copies = new ArrayList<>();

  public Reply addSavepoint(String name, Map<String, V> writes) {
    names.add(name);
    copies.add(new LinkedHashMap<>(writes));
    return Reply.Line.OK;
  }

  /**
   * Discards the savepoints after {@code name}, and returns its writes; null if there is no such
   * savepoint.
   */
  public @Nullable Map<String, V> rollBackTo(String name) {
    int index = names.lastIndexOf(name);
    if (index < 0) {
      return null;
    }
    names.subList(index + 1, names.size()).clear();
    copies.subList(index + 1, copies.size()).clear();
    return copies.get(index);
  }
}
