package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.startIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.api.CoordinatorClient;
import isofarm.api.status.Member;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.replication.BlobHash;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's commands, beside failures. */
class AdministrationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  @Test
  void onlyItsOwnerCanReadTheDataOfAReplica() throws Exception {
    runIsofarm(directory, "init", "--replicas", 1);
    Path data = Files.createDirectory(directory.resolve("data"));
    try (IsofarmProcess replica =
        startIsofarm(directory, "coordinator", "--id=r1", "--data=data")) {
      assertThat(openClient().listCampaigns()).as(replica.readStderr()).isEmpty();

      for (String name : List.of("raft", "blobs")) {
        assertThat(Files.getPosixFilePermissions(data.resolve(name)))
            .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      }
    }
  }

  @Test
  @Tag("smoke")
  void backupWithALostBlobKeepsThePreviousFileAndCanBeRestored() throws Exception {
    runIsofarm(directory, "init", "--replicas", 1);
    Path backup = directory.resolve("farm.zip");
    List<String> hashes = new ArrayList<>();
    try (IsofarmProcess replica = startIsofarm(directory, "coordinator", "--id=r1", "--data=old")) {
      for (int seed = 0; seed < 3; seed++) {
        byte[] content = new byte[100_000];
        new Random(seed).nextBytes(content);
        hashes.add(BlobHash.computeHash(content).hex());
        openClient()
            .uploadBundle(hashes.get(seed), Files.write(directory.resolve("bundle"), content));
      }
      assertThat(runIsofarm(directory, "admin", "backup", backup).exitCode())
          .as(replica.readStderr())
          .isZero();
      byte[] previous = Files.readAllBytes(backup);
      Files.delete(directory.resolve("old/blobs/" + hashes.get(1)));

      IsofarmProcess.Result result = runIsofarm(directory, "admin", "backup", backup);

      assertThat(result.exitCode()).isEqualTo(3);
      assertThat(result.stderr()).contains(hashes.get(1), "farm.zip.incomplete");
      assertThat(backup).hasBinaryContent(previous);
    }
    try (IsofarmProcess replica = startIsofarm(directory, "coordinator", "--id=r1", "--data=new")) {
      openClient().listCampaigns();

      IsofarmProcess.Result result =
          runIsofarm(directory, "admin", "restore", "farm.zip.incomplete");

      assertThat(result.exitCode()).as(result.stderr() + replica.readStderr()).isZero();
      assertThat(directory.resolve("new/blobs/" + hashes.get(2))).exists();
    }
  }

  @Test
  void forcedColdStartIsRefusedWhileARunningReplicaIsUnreachableForItsPeer() throws Exception {
    runIsofarm(directory, "init");
    Path config = directory.resolve("isofarm-cluster/r2/cluster.json");
    int peerPort = getConfigDirectory().readConfig().getMember("r1").peerPort();
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Files.writeString(
          config, Files.readString(config).replace(": " + peerPort, ": " + silent.getLocalPort()));
      try (IsofarmProcess first = startIsofarm(directory, "coordinator", "--id=r1");
          IsofarmProcess second =
              startIsofarm(directory, "coordinator", "--config", config.getParent())) {
        CoordinatorClient client = openClient();
        await().atMost(TIMEOUT).until(() -> client.probeReplicas().toString().contains("r1="));

        IsofarmProcess.Result result =
            runIsofarm(directory, "admin", "force-cold-start", "--accept-data-loss");

        assertThat(result.exitCode()).as(first.readStderr() + second.readStderr()).isEqualTo(3);
        assertThat(result.stderr()).contains("replica r1 is running");
      }
    }
  }

  @Test
  void interruptedBackupLeavesNoFile() throws Exception {
    runIsofarm(directory, "init", "--replicas", 1);
    Member member = getConfigDirectory().readConfig().getMember("r1");
    Path backups = Files.createDirectory(directory.resolve("backups"));
    try (ServerSocket silent =
            new ServerSocket(member.apiPort(), 1, InetAddress.getLoopbackAddress());
        IsofarmProcess backup = startIsofarm(directory, "admin", "backup", "backups/farm.zip")) {
      silent.setSoTimeout((int) TIMEOUT.toMillis());
      silent.accept().close();

      backup.getHandle().destroy();
      backup.waitForExit();
    }

    assertThat(backups).isEmptyDirectory();
  }

  @Test
  void workerDeletesTheInstancesOfItsPredecessor() throws Exception {
    runIsofarm(directory, "init", "--replicas", 1);
    Path leftover = Files.createDirectories(directory.resolve("w1/instances/old/data")).getParent();
    try (IsofarmProcess replica = startIsofarm(directory, "coordinator", "--id=r1");
        IsofarmProcess worker = startIsofarm(directory, "worker", "--data=w1")) {
      CoordinatorClient client = openClient();
      await().atMost(TIMEOUT).until(() -> !client.getStatus().workers().isEmpty());

      assertThat(leftover).as(worker.readStderr() + replica.readStderr()).doesNotExist();
    }
  }

  @Test
  void initReturnsToMembersThatAnEarlierInitReplaced() throws Exception {
    runIsofarm(directory, "init", "--hosts=farm1,farm2,farm3");
    List<Member> members = getConfigDirectory().readConfig().members();

    for (String hosts : List.of("farm1,farm2,farm3", "farm1,farm2,r3=farm3")) {
      runIsofarm(directory, "init", "--hosts=farm1,farm2,farm4");
      runIsofarm(directory, "init", "--hosts", hosts);

      assertThat(getConfigDirectory().readConfig().members()).isEqualTo(members);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker", "Read", "ca", "..", "admin.token", "cluster.json"})
  void initRefusesAnIdThatNamesAnotherFile(String id) throws Exception {
    IsofarmProcess.Result result = runIsofarm(directory, "init", "--hosts", id + "=farm1");

    assertThat(result.stderr()).contains("is reserved");
    assertThat(getConfigDirectory().getTokenFile(Role.ADMIN)).doesNotExist();
  }

  private ClusterDirectory getConfigDirectory() {
    return new ClusterDirectory(directory.resolve("isofarm-cluster"));
  }

  private CoordinatorClient openClient() throws IOException {
    return getConfigDirectory().openClient(Role.ADMIN).withRetryTimeout(TIMEOUT);
  }

  @Test
  void workerKeepsTheFilesBehindALinkAtItsInstanceDirectory() throws Exception {
    runIsofarm(directory, "init", "--replicas", 1);
    Path linked = Files.createDirectories(directory.resolve("scratch"));
    Path unrelated = Files.createFile(linked.resolve("unrelated"));
    Files.createSymbolicLink(
        Files.createDirectories(directory.resolve("w1")).resolve("instances"), linked);
    try (IsofarmProcess replica = startIsofarm(directory, "coordinator", "--id=r1");
        IsofarmProcess worker = startIsofarm(directory, "worker", "--data=w1")) {
      CoordinatorClient client = openClient();
      await().atMost(TIMEOUT).until(() -> !client.getStatus().workers().isEmpty());

      assertThat(unrelated).as(worker.readStderr() + replica.readStderr()).exists();
    }
  }
}
