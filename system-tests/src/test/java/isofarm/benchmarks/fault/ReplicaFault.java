package isofarm.benchmarks.fault;

import isofarm.replication.fixture.GroupFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A fault of a minority of the coordinators, during which the others must acknowledge uploads. */
enum ReplicaFault {
  KILL,
  PAUSE,
  PARTITION,
  BLOCK_OUTGOING,
  BLOCK_INCOMING,
  FULL_DISK,
  CORRUPT_FILES,
  OLD_DISK,
  EMPTY_DISK,
  /** Every replica is killed at once, and the minority also loses its disks. */
  RESTART_ALL;

  /** Injects this fault into {@code ids}, and ends it after {@code progressWait}. */
  void injectFault(ReplicaGroup group, List<String> ids, Random random, Runnable progressWait)
      throws IOException, InterruptedException {
    if (this == RESTART_ALL) {
      for (String id : group.listIds()) {
        group.getProcess(id).killProcess();
      }
    }
    for (String id : ids) {
      beginFault(group, id, random);
    }
    group.setBlockedLinks(
        (from, to) ->
            switch (this) {
              case PARTITION -> ids.contains(from) != ids.contains(to);
              case BLOCK_OUTGOING -> ids.contains(from);
              case BLOCK_INCOMING -> ids.contains(to);
              default -> false;
            });
    if (this != RESTART_ALL) {
      progressWait.run();
    }
    group.setBlockedLinks((from, to) -> false);
    for (String id : ids) {
      if (this == PAUSE) {
        group.getProcess(id).sendSignal("CONT");
      } else if (this == FULL_DISK) {
        group.getProcess(id).limitFileSize("unlimited");
      }
    }
    group.startReplicas();
  }

  private void beginFault(ReplicaGroup group, String id, Random random)
      throws IOException, InterruptedException {
    FarmProcess process = group.getProcess(id);
    switch (this) {
      case KILL -> process.killProcess();
      case PAUSE -> process.sendSignal("STOP");
      case FULL_DISK -> process.limitFileSize("0");
      case CORRUPT_FILES -> {
        process.killProcess();
        corruptFiles(group.getFiles().getDisk(id), random);
      }
      case OLD_DISK -> {
        process.killProcess();
        group.getFiles().restoreDisk(id);
      }
      case EMPTY_DISK, RESTART_ALL -> {
        process.killProcess();
        group.getFiles().eraseDisk(id);
      }
      case PARTITION, BLOCK_OUTGOING, BLOCK_INCOMING -> {}
    }
  }

  /** Inverts one byte in about half of all files: blobs, log segments, snapshots and votes. */
  private static void corruptFiles(Path disk, Random random) throws IOException {
    Random choices = new Random(random.nextLong());
    try (Stream<Path> paths = Files.walk(disk)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (Files.size(file) > 0 && choices.nextBoolean()) {
          GroupFiles.corruptFile(file, choices.nextLong(Math.min(Files.size(file), 20_000)));
        }
      }
    }
  }
}
