package isofarm.cli.command;

import static java.util.Objects.requireNonNull;

import isofarm.api.CoordinatorClient;
import isofarm.api.status.Member;
import isofarm.api.status.ReplicaSummary;
import isofarm.base.DurableFiles;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.cli.ExitCodes;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm admin}. */
@Command(description = "Back up, restore and repair a cluster, or delete findings.")
public final class AdminCommand {
  @Command(
      name = "backup",
      description = "Write a consistent archive of the cluster's state, histories and bundles.")
  int writeBackup(
      @Parameters(paramLabel = "FILE", converter = OutputFile.class) Path file,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    Path temporary = Files.createTempFile(directory, ".backup", ".tmp");
    try {
      cluster.openClient(Role.ADMIN).downloadBackup(temporary);
      int blobCount = countEntries(temporary) - 1;
      DurableFiles.syncPath(temporary);
      DurableFiles.renameFile(temporary, file);
      System.out.println("Wrote " + file + ": the state and " + blobCount + " blobs.");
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
      throws IOException {
    if (!acceptsRisk) {
      throw new InvalidInputException(
          "a forced cold start loses acknowledged findings and results if a running replica has an old or"
              + " empty disk and only a missing replica has the newer data; pass --accept-data-loss to proceed");
    }
    List<ReplicaSummary> replicas = cluster.openClient(Role.ADMIN).forceColdStart();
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

  private static int countEntries(Path archive) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      return zip.size();
    } catch (ZipException e) {
      throw new InconclusiveException(
          "the backup is incomplete; the leader's log has the cause", e);
    }
  }
}
