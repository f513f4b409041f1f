package isofarm.target.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramDigestTest {
  private static final List<String> COMMAND = List.of("sh", "bin/serve");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "bin/serve,true",
    "lib/server.sh,true",
    "lib/build.conf,true",
    "lib/engine/__init__.py,true",
    "server.yaml,true",
    "nightly.yaml,false",
    "night.log,false",
    "out/report.json,false"
  })
  void digestChangesOnlyWithTheFilesOfTheBuild(String fileName, boolean expectsChange)
      throws Exception {
    appendText("bin/serve", "exec sh lib/server.sh\n");
    appendText("lib/server.sh", "echo start >> starts; echo ready; read line\n");
    appendText("nightly.yaml", "target:\n");
    String first = computeDigest();

    appendText(fileName, "# changed\n");

    assertThat(!computeDigest().equals(first)).isEqualTo(expectsChange);
  }

  private void appendText(String fileName, String text) throws IOException {
    Path file = directory.resolve(fileName);
    Files.createDirectories(file.getParent());
    Files.writeString(file, (Files.exists(file) ? Files.readString(file) : "") + text);
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(3600)));
  }

  private String computeDigest() throws Exception {
    Instant startTime = Instant.now().minusSeconds(1);
    Process process = new ProcessBuilder(COMMAND).directory(directory.toFile()).start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('r');
      return ProgramDigest.computeDigest(
          TargetSpec.forCommand(COMMAND).withUnpackedBundle(directory),
          List.of(process.pid()),
          startTime);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
