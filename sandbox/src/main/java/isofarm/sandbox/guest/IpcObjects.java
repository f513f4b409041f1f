package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Syscall.SEMCTL;
import static isofarm.sandbox.linux.Syscall.SHMCTL;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import isofarm.sandbox.linux.FileTrees;
import isofarm.sandbox.namespace.InitProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The System V objects and the files in /dev/shm of an instance. The kernel keeps their state; a
 * snapshot and a power loss need the lists.
 */
public final class IpcObjects {
  public static final int IPC_RMID = 0;
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  /** The arguments of the shmget that created a segment, and the number of its node. */
  public record Segment(long key, long size, long flags, int nodeNumber) {}

  /** By id, the shared memory segments that have not been removed. */
  public final Map<Integer, Segment> segments = new TreeMap<>();

  /** The kernel's own counter would not return to its value in a snapshot. */
  public int nextSegmentId;

  public boolean hasSemaphores;

  /** By id, the number of the node that has created each set of semaphores. */
  public final Map<Integer, Integer> semaphoreCreators = new TreeMap<>();

  /** By guest path below /dev/shm, the numbers of the nodes that have changed it or its subtree. */
  private final Map<Path, Set<Integer>> fileUsers = new TreeMap<>();

  /** Called before the node may create or change {@code guestPath}. */
  public void recordFileUse(InitProcess init, Path guestPath, int nodeNumber) {
    if (!guestPath.startsWith(SHARED_MEMORY_DIRECTORY)) {
      return;
    }
    Path path = SHARED_MEMORY_DIRECTORY;
    for (int index = path.getNameCount(); index < guestPath.getNameCount(); index++) {
      path = path.resolve(guestPath.getName(index));
      if (!Files.exists(init.getHostPath(path), NOFOLLOW_LINKS)) {
        fileUsers.put(path, new HashSet<>());
      }
      Set<Integer> users = fileUsers.get(path);
      if (users != null) {
        users.add(nodeNumber);
      }
    }
  }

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
    removeFiles(init, SHARED_MEMORY_DIRECTORY, nodeNumber);
  }

  /** All nodes share /dev/shm, so an entry of {@code directory} stays if another node uses it. */
  private void removeFiles(InitProcess init, Path directory, int nodeNumber) throws IOException {
    for (Path path : List.copyOf(fileUsers.keySet())) {
      Set<Integer> users = fileUsers.get(path);
      if (users == null || !directory.equals(path.getParent()) || !users.remove(nodeNumber)) {
        continue;
      }
      if (users.isEmpty()) {
        FileTrees.deleteTree(init.getHostPath(path));
        fileUsers.keySet().removeIf(each -> each.startsWith(path));
      } else if (Files.isDirectory(init.getHostPath(path), NOFOLLOW_LINKS)) {
        removeFiles(init, path, nodeNumber);
      }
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
