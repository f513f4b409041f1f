package isofarm.coordinator.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenSelectionTest {
  @Test
  void triageTokenServesReadsButNoOtherRole(@TempDir Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    Path triageFile = Files.createFile(directory.getTokenFile(Role.TRIAGE));

    assertThat(directory.findTokenFile(Role.READ)).isEqualTo(triageFile);
    assertThat(directory.findTokenFile(Role.WORKER)).doesNotExist();
  }
}
