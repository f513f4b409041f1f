package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Syscall.SEMCTL;
import static isofarm.sandbox.linux.Syscall.SHMCTL;

import isofarm.sandbox.linux.FileTrees;
import isofarm.sandbox.namespace.InitProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The System V objects and the files in /dev/shm of an instance. The kernel keeps their state; a
 * snapshot and a power loss need the lists.
 */
public final class IpcObjects {
  public static final int IPC_RMID = 0;

  /** The arguments of the shmget that created a segment, and the number of its node. */
  public record Segment(long key, long size, long flags, int nodeNumber) {}

  /** By id, the shared memory segments that have not been removed. */
  public final Map<Integer, Segment> segments = new TreeMap<>();

  /** The kernel's own counter would not return to its value in a snapshot. */
  public int nextSegmentId;

  public boolean hasSemaphores;

  /** By id, the number of the node that has created each set of semaphores. */
  public final Map<Integer, Integer> semaphoreCreators = new TreeMap<>();

  /** By guest path, the number of the node that has created each entry of /dev/shm. */
  public final Map<Path, Integer> fileCreators = new TreeMap<>();

  /** Removes what the node has created, as the reboot of its machine does. */
  void removeObjects(InitProcess init, int nodeNumber) throws IOException {
    for (int id : List.copyOf(segments.keySet())) {
      if (Objects.requireNonNull(segments.get(id)).nodeNumber == nodeNumber) {
        init.requireCall(SHMCTL, id, IPC_RMID, 0);
        segments.remove(id);
      }
    }
    for (int id : takeKeys(semaphoreCreators, nodeNumber)) {
      // The node may have removed the set itself.
      var unused = init.attemptCall(SEMCTL, id, 0, IPC_RMID, 0);
    }
    for (Path path : takeKeys(fileCreators, nodeNumber)) {
      FileTrees.deleteTree(init.getHostPath(path));
    }
  }

  private static <K> List<K> takeKeys(Map<K, Integer> creators, int nodeNumber) {
    List<K> keys =
        creators.entrySet().stream()
            .filter(entry -> entry.getValue() == nodeNumber)
            .map(Map.Entry::getKey)
            .toList();
    keys.forEach(creators::remove);
    return keys;
  }
}
