package isofarm.yardstick.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CampaignOptionsTest {
  @Test
  void nativeBuildWithoutAFaultBugReplaysCasesWithFaults(@TempDir Path directory)
      throws IOException {
    Path server = Files.createFile(directory.resolve("server"));
    CampaignOptions options =
        CommandLine.populateCommand(new CampaignOptions(), "--native-server=" + server);
    Build build = Build.parseName("native-race-1");

    assertThat(options.writeCampaign(build, directory)).content().doesNotContain("faults:");
    assertThat(options.writeReplayCampaign(build, directory)).content().contains("disk-error");
  }
}
