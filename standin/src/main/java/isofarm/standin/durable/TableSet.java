package isofarm.standin.durable;

import isofarm.standin.engine.Bug;
import isofarm.standin.storage.Disk;
import isofarm.standin.storage.RecordFile;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tables that checkpoints wrote. A newer table overrides the rows of older ones, and a null
 * value is a tombstone. A complete table supersedes all older ones, which a crash may leave behind.
 */
final class TableSet {
  private static final String FILE_PREFIX = "table-";
  private static final int MAX_TABLE_COUNT = 16;

  private final Disk disk;
  private final Set<Bug> bugs;
  private final TreeSet<Integer> generations = new TreeSet<>();

  TableSet(Disk disk, Set<Bug> bugs) {
    this.disk = disk;
    this.bugs = bugs;
    for (String fileName : disk.listFileNames()) {
      if (fileName.startsWith(FILE_PREFIX)) {
        generations.add(Integer.parseInt(fileName.substring(FILE_PREFIX.length())));
      }
    }
  }

  /** Returns the number of the newest table, or 0 if there is none. */
  int getGeneration() {
    return generations.isEmpty() ? 0 : generations.last();
  }

  /** Returns the rows as of the newest checkpoint, without tombstones. */
  Map<String, @Nullable String> loadRows() {
    Map<String, @Nullable String> rows = new HashMap<>();
    mergeTables(generations, rows);
    removeTombstones(rows);
    return rows;
  }

  /** Writes {@code rows} as the table of the next generation. */
  void addTable(Map<String, @Nullable String> rows, boolean isComplete) {
    generations.add(getGeneration() + 1);
    replaceTables(
        isComplete ? generations : generations.tailSet(getGeneration()), rows, isComplete);
    if (generations.size() > MAX_TABLE_COUNT) {
      replaceTables(generations, loadRows(), true);
    }
  }

  /** Merges the two newest tables. */
  void compactTables() {
    Integer olderGeneration = generations.lower(getGeneration());
    if (olderGeneration == null) {
      return;
    }
    SortedSet<Integer> inputs = generations.tailSet(olderGeneration);
    Map<String, @Nullable String> rows = new HashMap<>();
    boolean isComplete = mergeTables(inputs, rows) || inputs.size() == generations.size();
    if (isComplete || bugs.contains(Bug.COMPACTION_DROPS_TOMBSTONES)) {
      removeTombstones(rows);
    }
    replaceTables(inputs, rows, isComplete);
  }

  static void removeTombstones(Map<String, @Nullable String> rows) {
    rows.values().removeAll(Collections.singleton(null));
  }

  /** Applies the tables of {@code inputs} to {@code rows}, and returns whether one is complete. */
  private boolean mergeTables(SortedSet<Integer> inputs, Map<String, @Nullable String> rows) {
    boolean isComplete = false;
    for (int generation : inputs) {
      RecordReader table = openTable(generation).readRecords().get(0);
      if (table.readBoolean()) {
        isComplete = true;
        rows.clear();
      }
      for (int rowCount = table.readInt(); rowCount > 0; rowCount--) {
        rows.put(table.readString(), table.readNullableString());
      }
    }
    return isComplete;
  }

  /** Writes {@code rows} to the newest of {@code inputs}, a view of {@link #generations}. */
  private void replaceTables(
      SortedSet<Integer> inputs, Map<String, @Nullable String> rows, boolean isComplete) {
    RecordWriter table = new RecordWriter().writeBoolean(isComplete).writeInt(rows.size());
    for (Map.Entry<String, @Nullable String> row : rows.entrySet()) {
      table.writeString(row.getKey()).writeString(row.getValue());
    }
    RecordFile file = openTable(inputs.last());
    file.bufferRecord(table);
    file.replaceWithBuffer();
    while (inputs.size() > 1) {
      openTable(inputs.first()).deleteFile();
      inputs.remove(inputs.first());
    }
  }

  private RecordFile openTable(int generation) {
    return new RecordFile(disk, FILE_PREFIX + generation);
  }
}
