package isofarm.replication.fault;

import static isofarm.replication.fixture.LocalGroup.awaitCondition;

import isofarm.base.DurableFiles;
import isofarm.replication.fixture.GroupFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** A fault of a minority. The majority must make progress while it lasts. */
enum Fault {
  KILL,
  PAUSE,
  PARTITION,
  BLOCK_OUTGOING,
  BLOCK_INCOMING,
  OLD_DISK,
  EMPTY_DISK,
  CORRUPT_FILES,
  FULL_DISK,
  /** All replicas are killed, and the minority also loses its disks. */
  KILL_ALL;

  /** Injects this fault into {@code ids} and ends it. Stopped replicas stay stopped. */
  void injectFault(ProcessGroup group, List<String> ids, RandomGenerator random)
      throws IOException, InterruptedException {
    switch (this) {
      case KILL, OLD_DISK, EMPTY_DISK, CORRUPT_FILES -> {
        for (String id : ids) {
          group.killReplica(id);
          changeDisk(group.getFiles(), id, random);
        }
        group.awaitProgress();
      }
      case PAUSE -> pauseReplicas(group, ids);
      case PARTITION ->
          blockLinks(group, ids, (from, to) -> ids.contains(from) != ids.contains(to));
      case BLOCK_OUTGOING -> blockLinks(group, ids, (from, to) -> ids.contains(from));
      case BLOCK_INCOMING -> blockLinks(group, ids, (from, to) -> ids.contains(to));
      case FULL_DISK -> fillDisks(group, ids);
      case KILL_ALL -> killAll(group, ids);
    }
  }

  private void changeDisk(GroupFiles files, String id, RandomGenerator random) throws IOException {
    switch (this) {
      case OLD_DISK -> files.restoreDisk(id);
      case EMPTY_DISK -> files.eraseDisk(id);
      case CORRUPT_FILES -> corruptFiles(files, id, random);
      default -> files.backUpDisk(id);
    }
  }

  /** Corrupts one blob and about half of the Raft files. */
  private static void corruptFiles(GroupFiles files, String id, RandomGenerator random)
      throws IOException {
    List<Path> targets = new ArrayList<>(files.findFiles(id, ""));
    targets.removeIf(file -> random.nextBoolean());
    DurableFiles.listDirectory(files.getDisk(id).resolve("blobs")).stream()
        .limit(1)
        .forEach(targets::add);
    for (Path file : targets) {
      if (Files.size(file) > 0) {
        GroupFiles.corruptFile(file, random.nextLong(Math.min(Files.size(file), 20_000)));
      }
    }
  }

  private static void pauseReplicas(ProcessGroup group, List<String> ids)
      throws IOException, InterruptedException {
    for (String id : ids) {
      group.getProcess(id).sendSignal("STOP");
    }
    group.awaitProgress();
    for (String id : ids) {
      group.getProcess(id).sendSignal("CONT");
    }
  }

  private static void blockLinks(
      ProcessGroup group, List<String> ids, BiPredicate<String, String> isBlocked) {
    group.setBlockedLinks(isBlocked);
    for (String id : ids) {
      awaitCondition().until(group.getProcess(id)::getState, state -> !state.equals("LEADER"));
    }
    group.awaitProgress();
    group.setBlockedLinks((from, to) -> false);
  }

  private static void fillDisks(ProcessGroup group, List<String> ids)
      throws IOException, InterruptedException {
    for (String id : ids) {
      group.getProcess(id).limitFileSize("0");
    }
    for (String id : ids) {
      awaitCondition().until(group.getProcess(id)::getState, state -> state.startsWith("CLOSED"));
    }
    group.awaitProgress();
    for (String id : ids) {
      group.getProcess(id).limitFileSize("unlimited");
    }
  }

  private static void killAll(ProcessGroup group, List<String> ids)
      throws IOException, InterruptedException {
    for (String id : group.listIds()) {
      group.killReplica(id);
    }
    for (String id : ids) {
      group.getFiles().eraseDisk(id);
    }
  }
}
