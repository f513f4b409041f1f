package isofarm.sandbox.disk;

import static isofarm.sandbox.schedule.Choices.combineKeys;

import java.util.List;
import java.util.Set;

/**
 * Which unsynced changes a power loss drops. A choice is keyed by the change's file and by its
 * position from the latest change, so that it does not depend on how much was written long before.
 *
 * @param seed 0 drops each change whole
 * @param changeNumbers if not empty, all other changes survive unless they depend on a dropped one.
 *     The latest change has the number 1.
 */
public record LossPattern(int seed, Set<Integer> changeNumbers) {
  /** What happens to one write. */
  enum Outcome {
    KEPT,
    DROPPED,
    /** The size of the file is durable, but no sector. */
    ZEROED,
    /** Its first sectors are durable. */
    TORN_PREFIX,
    /** Random sectors are durable. */
    TORN_RANDOMLY
  }

  /** What happens to the writes of one file. Uniform choices would rarely keep or drop all. */
  private enum FileMode {
    KEEP_ALL,
    DROP_ALL,
    ZERO_ALL,
    DAMAGE_LATEST,
    DAMAGE_SUFFIX,
    DAMAGE_ONE,
    RANDOM
  }

  private static final List<Outcome> DAMAGES =
      List.of(Outcome.DROPPED, Outcome.ZEROED, Outcome.TORN_PREFIX, Outcome.TORN_RANDOMLY);

  public static final LossPattern ALL = new LossPattern(0, Set.of());

  boolean selectsChange(int number) {
    return changeNumbers.isEmpty() || changeNumbers.contains(number);
  }

  /** Returns how many of the latest entries of the journal are dropped. */
  int chooseDroppedEntryCount(int entryCount) {
    return switch (seed == 0 ? 0 : chooseIndex(1, 4)) {
      case 0 -> entryCount;
      case 1 -> 1 + chooseIndex(2, Math.max(1, entryCount));
      default -> 0;
    };
  }

  /** {@code position} is 0 for the latest of the file's {@code writeCount} writes. */
  Outcome chooseOutcome(String fileName, int position, int writeCount) {
    if (seed == 0) {
      return Outcome.DROPPED;
    }
    // The numbers in the names of logs and tables depend on the earlier steps.
    long fileKey = fileName.replaceAll("[0-9]+", "").hashCode();
    long writeKey = combineKeys(fileKey, position);
    Outcome damage = DAMAGES.get(chooseIndex(combineKeys(writeKey, 1), DAMAGES.size()));
    int damagedPosition = chooseIndex(combineKeys(fileKey, -1), writeCount);
    return switch (FileMode.values()[chooseIndex(fileKey, FileMode.values().length)]) {
      case KEEP_ALL -> Outcome.KEPT;
      case DROP_ALL -> Outcome.DROPPED;
      case ZERO_ALL -> Outcome.ZEROED;
      case DAMAGE_LATEST -> position == 0 ? damage : Outcome.KEPT;
      case DAMAGE_SUFFIX ->
          position < damagedPosition
              ? Outcome.DROPPED
              : position == damagedPosition ? damage : Outcome.KEPT;
      case DAMAGE_ONE -> position == damagedPosition ? damage : Outcome.KEPT;
      case RANDOM -> chooseIndex(writeKey, 2) == 0 ? damage : Outcome.KEPT;
    };
  }

  /** Returns whether sector {@code index} of a torn write of {@code sectorCount} is durable. */
  boolean keepsSector(Outcome outcome, int position, int index, int sectorCount) {
    long key = combineKeys(position, sectorCount);
    int splitIndex = chooseIndex(key, sectorCount);
    return outcome == Outcome.TORN_PREFIX
        ? index < Math.max(splitIndex, Math.min(1, sectorCount - 1))
        : index != splitIndex && chooseIndex(combineKeys(key, index), 4) > 0;
  }

  private int chooseIndex(long key, int count) {
    return (int) Long.remainderUnsigned(combineKeys(seed, key), count);
  }
}
