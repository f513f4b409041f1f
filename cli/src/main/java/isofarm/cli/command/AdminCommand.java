package isofarm.cli.command;

import static java.util.Objects.requireNonNull;

import isofarm.api.CoordinatorClient;
import isofarm.api.status.Member;
import isofarm.api.status.ReplicaSummary;
import isofarm.base.DurableFiles;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.cli.ExitCodes;
import isofarm.coordinator.leader.BackupContents;
import isofarm.coordinator.setup.Role;
import isofarm.replication.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm admin}. */
@Command(description = "Back up, restore and repair a cluster, or delete findings.")
public final class AdminCommand {
  private static final Duration PEER_CONNECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Command(
      name = "backup",
      description = "Write a consistent archive of the cluster's state, histories and bundles.")
  int writeBackup(
      @Parameters(paramLabel = "FILE", converter = OutputFile.class) Path file,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    Path temporary = Files.createTempFile(directory, ".backup", ".tmp");
    temporary.toFile().deleteOnExit();
    try {
      cluster.openClient(Role.ADMIN).downloadBackup(temporary);
      BackupContents contents = verifyBackup(temporary);
      DurableFiles.syncPath(temporary);
      if (!contents.missingHashes().isEmpty()) {
        Path incomplete = file.resolveSibling(file.getFileName() + ".incomplete");
        DurableFiles.renameFile(temporary, incomplete);
        throw new InconclusiveException(
            "%s was not written, and %s has the state and %d blobs; no reachable replica has an intact copy of the blobs %s"
                .formatted(
                    file,
                    incomplete,
                    contents.blobCount(),
                    String.join(", ", contents.missingHashes())));
      }
      DurableFiles.renameFile(temporary, file);
      System.out.println("Wrote " + file + ": the state and " + contents.blobCount() + " blobs.");
      return ExitCodes.NO_ANOMALY;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  @Command(
      name = "restore",
      description = "Load a backup into a running cluster that has no campaign.")
  int restoreBackup(@Parameters(paramLabel = "FILE") Path file, @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new InvalidInputException(file + " is not a readable file");
    }
    cluster.openClient(Role.ADMIN).restoreBackup(file);
    System.out.println("Restored " + file + ".");
    return ExitCodes.NO_ANOMALY;
  }

  @Command(
      name = "delete-findings",
      description = "Delete findings with their histories and cases. This cannot be undone.")
  int deleteFindings(
      @Parameters(arity = "1..*", paramLabel = "ID") List<String> ids,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    CoordinatorClient client = cluster.openClient(Role.ADMIN);
    for (String id : ids) {
      client.deleteFinding(id);
      System.out.println("Deleted " + id + ".");
    }
    return ExitCodes.NO_ANOMALY;
  }

  @Command(
      name = "apply-members",
      description = {
        "Change the replica group to the members in the configuration, for example to replace a dead replica.",
        "First run `init` with the new hosts, and start the new replica."
      })
  int applyMembers(@Mixin ClusterOptions cluster) throws IOException, InterruptedException {
    List<Member> members = cluster.getDirectory().readConfig().members();
    cluster.openClient(Role.ADMIN).changeMembers(members);
    System.out.println("The members are " + members.stream().map(Member::id).toList() + ".");
    return ExitCodes.NO_ANOMALY;
  }

  @Command(
      name = "force-cold-start",
      description = "Let the running replicas open without waiting for the missing ones.")
  int forceColdStart(
      @Option(names = "--accept-data-loss", description = "Confirm that you accept the risk.")
          boolean acceptsRisk,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    if (!acceptsRisk) {
      throw new InvalidInputException(
          "a forced cold start loses acknowledged findings and results if a running replica has an old or"
              + " empty disk and only a missing replica has the newer data; pass --accept-data-loss to proceed");
    }
    CoordinatorClient client = cluster.openClient(Role.ADMIN);
    requireAllLogs(client);
    List<ReplicaSummary> replicas = client.forceColdStart();
    int reachedCount = 0;
    for (ReplicaSummary replica : replicas) {
      boolean isReached = replica.state() != ReplicaSummary.State.UNREACHABLE;
      reachedCount += isReached ? 1 : 0;
      System.out.println(
          replica.endpoint() + ": " + (isReached ? "override accepted" : replica.waitingFor()));
    }
    if (2 * reachedCount <= replicas.size()) {
      throw new InconclusiveException(
          "only "
              + reachedCount
              + " of "
              + replicas.size()
              + " replicas accepted the override; a majority is needed");
    }
    return ExitCodes.NO_ANOMALY;
  }

  private static BackupContents verifyBackup(Path archive) throws IOException {
    try {
      return BackupContents.verifyArchive(archive);
    } catch (ZipException e) {
      throw new InconclusiveException("the downloaded backup is incomplete: " + e.getMessage(), e);
    }
  }

  /**
   * A forced replica skips the peers that it cannot reach, even one that has the only log, and does
   * not open beside a newer log that it cannot use.
   */
  private static void requireAllLogs(CoordinatorClient client) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PEER_CONNECTION_TIMEOUT.toNanos();
    for (Optional<String> failure = findIgnoredLog(client.probeReplicas());
        failure.isPresent();
        failure = findIgnoredLog(client.probeReplicas())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new InconclusiveException(failure.get());
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private static Optional<String> findIgnoredLog(List<ReplicaSummary> replicas) {
    List<ReplicaSummary> running =
        replicas.stream()
            .filter(replica -> replica.state() != ReplicaSummary.State.UNREACHABLE)
            .toList();
    for (ReplicaSummary replica : running) {
      String obstacle = replica.waitingFor();
      if (obstacle != null && obstacle.contains(ReplicaStatus.LOG_OF_OUTSIDER)) {
        return Optional.of(obstacle);
      }
      for (ReplicaSummary peer : running) {
        if (ReplicaStatus.namesUnreachablePeer(replica.waitingFor(), peer.id())) {
          return Optional.of(
              ("replica %s is running, but %s cannot reach its peer port and would ignore its data;"
                      + " repair the connection or stop %1$s (%s)")
                  .formatted(peer.id(), replica.id(), replica.waitingFor()));
        }
      }
    }
    return Optional.empty();
  }
}
