package isofarm.shrinker.schedule;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Steps that are removed together. 1-minimality quantifies over the units of a schedule.
 *
 * @param isCited whether the proof cites this unit
 * @param changesState false for a read, and for a transaction that commits no write
 * @param isRepeated whether this is, or belongs to, a transaction between two identical ones
 * @param children the operations of a transaction
 */
public record Unit(
    Kind kind,
    IntList stepIndexes,
    boolean isCited,
    boolean changesState,
    boolean isRepeated,
    List<Unit> children) {

  public int getFirstIndex() {
    return stepIndexes.getInt(0);
  }

  public int getLastIndex() {
    return stepIndexes.getInt(stepIndexes.size() - 1);
  }

  /** What the steps of a unit do. */
  public enum Kind {
    TRANSACTION,
    /** A data statement with its RESUME steps. */
    OPERATION,
    /** A maintenance step or a sleep, whose effect a timer in the target can also supply. */
    BACKGROUND,
    /** A suspension of a thread with its end. */
    PREEMPTION,

    /** A fault with its recovery. */
    FAULT
  }
}
