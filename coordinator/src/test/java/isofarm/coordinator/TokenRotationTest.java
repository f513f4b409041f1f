package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.ApiException;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TokenRotationTest {
  /** {@code submit --wait} polls with one client, which it opens at its start. */
  @Test
  @ExpectedToFail(value = "token-rotation-ends-waiting-client", withExceptions = ApiException.class)
  void openClientContinuesWithTheRotatedTokenOfItsFile(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      Files.delete(cluster.directory.getTokenFile(Role.ADMIN));
      ClusterInitializer.initializeDirectory(
          root.resolve("config"), cluster.directory.readConfig());
      cluster.stopReplica("r1");
      cluster.startReplica("r1");

      assertThat(cluster.admin.listCampaigns()).isEmpty();
    }
  }
}
