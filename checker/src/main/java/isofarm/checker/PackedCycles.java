package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.history.proof.EdgeType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Cycles of one length in a primitive array, because a flood has about one per transaction. */
final class PackedCycles {
  private static final EdgeType[] TYPES = EdgeType.values();
  private static final int FIELD_COUNT = 4;

  private final int length;
  private final IntArrayList fields = new IntArrayList();

  PackedCycles(int length) {
    this.length = length;
  }

  void addCycle(List<Dependency> cycle) {
    for (Dependency edge : cycle) {
      fields.add(edge.from());
      fields.add(edge.type().ordinal() << 1 | (edge.isWriteConflict() ? 1 : 0));
      fields.add(edge.fromAccess());
      fields.add(edge.toAccess());
    }
  }

  int getCycleCount() {
    return fields.size() / FIELD_COUNT / length;
  }

  List<Dependency> getCycle(int cycleIndex) {
    List<Dependency> cycle = new ArrayList<>(length);
    for (int index = 0; index < length; index++) {
      int offset = (cycleIndex * length + index) * FIELD_COUNT;
      int nextOffset = (cycleIndex * length + (index + 1) % length) * FIELD_COUNT;
      cycle.add(
          new Dependency(
              fields.getInt(offset),
              fields.getInt(nextOffset),
              TYPES[fields.getInt(offset + 1) >> 1],
              fields.getInt(offset + 2),
              fields.getInt(offset + 3),
              (fields.getInt(offset + 1) & 1) != 0,
              NONE));
    }
    return cycle;
  }
}
