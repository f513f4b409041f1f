package isofarm.history.step;

import java.util.ArrayList;
import java.util.List;

/** The savepoints of one transaction, each with a position that the caller defines. */
public final class SavepointStack {
  public static final int NOT_FOUND = -1;

  private record Savepoint(String name, int position) {}

  private final List<Savepoint> savepoints = new ArrayList<>();

  public void addSavepoint(String name, int position) {
    savepoints.add(new Savepoint(name, position));
  }

  public boolean containsName(String name) {
    return findIndex(name) != NOT_FOUND;
  }

  /**
   * Removes the savepoints after the latest one with {@code name}, and returns its position or
   * {@link #NOT_FOUND}.
   */
  public int rollBackTo(String name) {
    int index = findIndex(name);
    if (index == NOT_FOUND) {
      return NOT_FOUND;
    }
    savepoints.subList(index + 1, savepoints.size()).clear();
    return savepoints.get(index).position;
  }

  public void removeAll() {
    savepoints.clear();
  }

  private int findIndex(String name) {
    int index = savepoints.size() - 1;
    while (index >= 0 && !savepoints.get(index).name.equals(name)) {
      index--;
    }
    return index;
  }
}
