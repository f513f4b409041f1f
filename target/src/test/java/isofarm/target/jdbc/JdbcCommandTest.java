package isofarm.target.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdbcCommandTest {
  @Test
  void eachPlaceholderOfTheClientPortIsTheDatabases(@TempDir Path directory) throws Exception {
    Files.createFile(directory.resolve("driver.jar"));
    Path file =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            """
            isolation: read-committed
            target:
              protocol: jdbc
              driver: driver.jar
              url: jdbc:h2:tcp://127.0.0.1:{port}/mem:kv
              command: [server, '{port}', '{client_port:1}', '{port:peer}']
              env: {DATABASE_PORT: '{port}'}
            """);
    TargetSpec target = CampaignFile.readCampaign(file).target();

    assertThat(JdbcCommand.buildCommand(target))
        .endsWith("server", "{port:jdbc}", "{port:jdbc:1}", "{port:peer}");
    assertThat(JdbcCommand.buildEnvironment(target)).containsEntry("DATABASE_PORT", "{port:jdbc}");
  }
}
