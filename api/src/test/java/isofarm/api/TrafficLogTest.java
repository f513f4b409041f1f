package isofarm.api;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficLogTest {
  @Test
  void campaignIsLoggedWithoutItsSecrets(@TempDir Path directory) throws IOException {
    Path campaign =
        Files.writeString(
            directory.resolve("a.yaml"),
            """
        target: {command: [./server, "{port}", --token=hidden-1], env: {LICENSE: hidden-2}}
        client_command: [./client, "{port}", --password, hidden-3]
        isolation: serializable
        """);
    Path file = directory.resolve("traffic.jsonl");

    try (TrafficLog log = TrafficLog.openLog(file)) {
      log.recordReply(1, URI.create("/"), CampaignFile.readCampaign(campaign));
    }

    assertThat(file).content().contains("./server", "{secret:LICENSE}").doesNotContain("hidden-");
  }
}
