package isofarm.sandbox.disk;

import isofarm.sandbox.schedule.WaitQueue;
import java.util.function.Consumer;

/** Lets some calls of one kind pass, and then holds the next ones or makes them fail. */
public final class DiskFault {
  public enum Kind {
    HOLD_WRITE,
    HOLD_SYNC,
    /** A write returns after a part of its bytes. */
    SHORT_WRITE,
    /** A call that needs a block fails with ENOSPC. */
    NO_SPACE,
    /** A write fails with EIO. */
    WRITE_ERROR,
    /** A sync fails with EIO, and the pages stay dirty. */
    SYNC_ERROR,
    /** A sync fails with EIO, and the dirty pages are discarded. */
    WRITEBACK_ERROR
  }

  /** The threads whose call is held until the fault ends. */
  public final WaitQueue heldThreads = new WaitQueue();

  final Kind kind;
  private final Consumer<String> effects;
  private int passCount;
  private int affectedCount;

  /** {@code effects} receives a sentence for each affected call, on the tracer thread. */
  public DiskFault(Kind kind, int passCount, int affectedCount, Consumer<String> effects) {
    this.kind = kind;
    this.passCount = passCount;
    this.affectedCount = affectedCount;
    this.effects = effects;
  }

  /** Counts a call, and returns whether it is affected. */
  boolean countCall() {
    if (passCount > 0) {
      passCount--;
      return false;
    } else if (affectedCount == 0) {
      return false;
    }
    affectedCount--;
    return true;
  }

  public void reportEffect(String effect) {
    effects.accept(effect);
  }
}
