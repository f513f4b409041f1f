package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.ReplicaAccess;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.replication.BlobHash;
import isofarm.transfer.BundleTransfer;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BundleDownloadTest {
  @TempDir Path directory;

  private String uploadBundle(TestCluster cluster) throws Exception {
    byte[] content = new byte[6 << 20];
    new Random(1).nextBytes(content);
    String hash = BlobHash.computeHash(content).hex();
    cluster.admin.uploadBundle(hash, Files.write(directory.resolve("bundle"), content));
    return hash;
  }

  private Path downloadBundle(TestCluster cluster, String hash, String name) throws Exception {
    return downloadArchive(cluster.worker.getReplicaAccess(), hash, name);
  }

  private void corruptBlob(String replicaId, String hash) throws IOException {
    try (FileChannel blob =
        FileChannel.open(
            directory.resolve(replicaId + "/blobs/" + hash), StandardOpenOption.WRITE)) {
      blob.write(ByteBuffer.allocate(100), 3 << 20);
    }
  }

  @Test
  void followerWithoutALeaderServesTheBundle() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, true)) {
      cluster.awaitOpenReplicas();
      cluster.stopReplica("r3");
      String hash = uploadBundle(cluster);
      String leaderId = cluster.findLeaderId();
      String followerId = leaderId.equals("r1") ? "r2" : "r1";
      downloadFromReplica(cluster, followerId, hash, "first");
      cluster.stopReplica(leaderId);

      assertThat(downloadBundle(cluster, hash, "second"))
          .hasSameBinaryContentAs(directory.resolve("bundle"));
    }
  }

  @Test
  void replicaRepairsAChunkThatWasCorruptedAfterItsIndex() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, true)) {
      cluster.awaitOpenReplicas();
      String hash = uploadBundle(cluster);
      downloadFromReplica(cluster, "r1", hash, "first");
      corruptBlob("r1", hash);

      assertThat(downloadFromReplica(cluster, "r1", hash, "second"))
          .hasSameBinaryContentAs(directory.resolve("bundle"));
    }
  }

  @Test
  void unknownOrLostBundleEndsTheDownload() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, false)) {
      String hash = uploadBundle(cluster);
      downloadBundle(cluster, hash, "first");
      corruptBlob("r1", hash);

      assertThatThrownBy(() -> downloadBundle(cluster, hash, "second"))
          .isInstanceOfSatisfying(
              ApiException.class, error -> assertThat(error.isBlobLost()).isTrue());
      assertThatThrownBy(() -> downloadBundle(cluster, "0".repeat(64), "third"))
          .hasMessageContaining("unknown bundle");
    }
  }

  @Test
  void refusedTokenEndsTheDownloadOnlyIfNoReplicaServesIt() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, false);
        TestCluster rotated = new TestCluster(directory.resolve("rotated"), 1, false)) {
      String hash = uploadBundle(cluster);
      ReplicaAccess access = cluster.worker.getReplicaAccess();
      URI refusing = rotated.worker.getReplicaAccess().endpoints().get(0);
      ReplicaAccess both =
          new ReplicaAccess(
              List.of(refusing, access.endpoints().get(0)), access.authorization(), null);

      for (int index = 0; index < 4; index++) {
        assertThat(downloadArchive(both, hash, "copy" + index))
            .hasSameBinaryContentAs(directory.resolve("bundle"));
      }
      assertThatThrownBy(
              () ->
                  downloadArchive(
                      new ReplicaAccess(List.of(refusing), access.authorization(), null),
                      hash,
                      "refused"))
          .isInstanceOfSatisfying(
              ApiException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    }
  }

  private Path downloadFromReplica(TestCluster cluster, String replicaId, String hash, String name)
      throws Exception {
    ClusterConfig config = cluster.directory.readConfig();
    ReplicaAccess all = cluster.worker.getReplicaAccess();
    ReplicaAccess access =
        new ReplicaAccess(
            List.of(config.formatEndpoint(config.getMember(replicaId))),
            all.authorization(),
            all.sockets());
    return downloadArchive(access, hash, name);
  }

  private Path downloadArchive(ReplicaAccess access, String hash, String name) throws Exception {
    try (BundleTransfer transfer = new BundleTransfer(() -> access, 0)) {
      transfer.downloadArchive(
          hash, directory.resolve(name + ".partial"), directory.resolve(name), List.of());
    }
    return directory.resolve(name);
  }
}
