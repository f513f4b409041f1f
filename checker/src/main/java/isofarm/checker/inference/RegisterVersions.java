package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;

/**
 * The committed versions of the registers whose version order the reads leave open, and the reads
 * that returned them. A version is identified by the last write of its transaction to the key.
 */
public final class RegisterVersions {
  private final BitSet members = new BitSet();
  private final BitSet blindDeletes = new BitSet();
  private final int accessCount;
  private int[] sources = IntArrays.EMPTY_ARRAY;

  /** Links a version to its first read, and a read to the next one of the same version. */
  private int[] nextReads = IntArrays.EMPTY_ARRAY;

  RegisterVersions(int accessCount) {
    this.accessCount = accessCount;
  }

  /** Adds a version whose transaction first read the version {@code source}, or {@code NONE}. */
  void addVersion(int write, int source, boolean isBlindDelete) {
    if (isEmpty()) {
      sources = new int[accessCount];
      nextReads = new int[accessCount];
    }
    members.set(write);
    blindDeletes.set(write, isBlindDelete);
    sources[write] = source;
    nextReads[write] = NONE;
  }

  void addRead(int read, int version) {
    members.set(read);
    sources[read] = version;
    nextReads[read] = nextReads[version];
    nextReads[version] = read;
  }

  public boolean isEmpty() {
    return members.isEmpty();
  }

  public boolean containsAccess(int access) {
    return members.get(access);
  }

  /** Returns whether {@code access} deletes a key that may have been absent. */
  public boolean isBlindDelete(int access) {
    return blindDeletes.get(access);
  }

  /**
   * Returns the version that a read returned, or that a version's transaction read, or {@code
   * NONE}.
   */
  public int getSource(int access) {
    return sources[access];
  }

  /** Returns the first read of a version or the read after {@code access}, or {@code NONE}. */
  public int getNextRead(int access) {
    return nextReads[access];
  }
}
