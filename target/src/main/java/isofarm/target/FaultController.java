package isofarm.target;

import isofarm.history.step.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Injects faults into the nodes of one instance, which are numbered from 1. */
public interface FaultController {
  int getNodeCount();

  NodeState getNodeState(int node);

  /**
   * Kills, pauses, resumes or restarts {@code node}. Waits until a signal has taken effect, but not
   * for a restart.
   */
  void changeNodeState(int node, NodeState state) throws InterruptedException;

  /** Returns null if isofarm does not see the traffic between the nodes. */
  @Nullable Links getNetwork();

  /**
   * Describes the observed channels between nodes that partitions do not hold. Requires that fault.
   */
  List<String> listBypasses();

  /** Steps the wall clock of {@code node} to the true time plus {@code offsetMillis}. */
  void setClockOffset(int node, int offsetMillis);

  boolean hasClockOffset(int node);

  /** Requires a disk fault, as the next three methods do. */
  NodeDisk getDisk(int node);

  long countDiskWrites();

  /** Returns whether a node can write in a way that only the sandbox counts. */
  default boolean hasUncountedWrites() {
    return false;
  }

  /** Returns a checksum of the data of the native nodes with a read-only mapping; 0 for none. */
  default long computeMappedDataChecksum() {
    return 0;
  }

  /** Completes the power loss {@code kill}, at the latest when its node starts again. */
  void dropUnsyncedData(Action.Kill kill);

  /** Lets everything that the nodes have written so far survive a power loss. */
  void markDisksDurable();

  boolean hasActiveFault();

  /** Ends every fault. A stalled link is reset, not healed. */
  void endFaults() throws InterruptedException;
}
