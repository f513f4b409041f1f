package isofarm.target;

import isofarm.base.InvalidInputException;
import isofarm.history.step.Action;
import java.util.function.Consumer;

/** The faults of one node's data directory. */
public interface NodeDisk {
  /**
   * Lets {@code passCount} writes pass, and then holds {@code holdCount} until {@link #endHold}.
   */
  void holdWrites(int passCount, int holdCount);

  /** Like {@link #holdWrites}, for syncs. */
  void holdSyncs(int passCount, int holdCount);

  void endHold();

  boolean hasHold();

  /** Makes the next fault report what it does to {@code listener}, if this disk can tell. */
  default void setEffectListener(Consumer<String> listener) {}

  /**
   * Lets {@code passCount} calls pass, and then fails {@code failureCount} until {@link
   * #endErrors}.
   */
  default void failCalls(Action.DiskError.Kind kind, int passCount, int failureCount) {
    throw new InvalidInputException("the fault disk-error needs the sandbox");
  }

  default void endErrors() {}

  /** Returns whether calls will fail, or {@link #hasFailedCall}. */
  default boolean hasError() {
    return false;
  }

  /**
   * Returns whether a call has failed since the node's last start, so that it may exit or refuse
   * work.
   */
  default boolean hasFailedCall() {
    return false;
  }
}
