package isofarm.target.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProgramDigestTest {
  private static final List<String> COMMAND = List.of("sh", "bin/serve", "-cp", "classes");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "bin/serve,true",
    "lib/server.sh,true",
    "lib/build.conf,true",
    "lib/engine/__init__.py,true",
    "python/engine.py,true",
    "python/storage/table.py,true",
    "python/data/table.db,false",
    "python/__pycache__/engine.pyc,false",
    "compiled/db/Engine.class,true",
    "jars/engine.jar,true",
    "plugins/index.jar,true",
    "python/engine.zip,true",
    "python/out/engine.py,true",
    "python/out/exports/c1-0123456789ab.py,false",
    "server.yaml,true",
    "classes/engine/Store.class,true",
    "nightly.yaml,false",
    "night.log,false",
    "out/report.json,false"
  })
  void digestChangesOnlyWithTheFilesOfTheBuild(String fileName, boolean expectsChange)
      throws Exception {
    appendText("bin/serve", "exec sh lib/server.sh\n");
    appendText("lib/server.sh", "echo start >> starts; echo ready; read line\n");
    appendText("nightly.yaml", "target:\n");
    appendText("python/out/report.json", "{}");
    String first = computeDigest(COMMAND);

    appendText(fileName, "# changed\n");

    assertThat(!computeDigest(COMMAND).equals(first)).isEqualTo(expectsChange);
  }

  @ParameterizedTest
  @CsvSource({"PROT_EXEC,true", "PROT_READ,false"})
  void digestChangesOnlyWithAnExecutableMapping(String protection, boolean expectsChange)
      throws Exception {
    List<String> command =
        List.of(
            "python3",
            "-uc",
            "import mmap, os; mapping = mmap.mmap(os.open('native/engine.so', 0), 0, prot=mmap.%s); print('ready'); input()"
                .formatted(protection));
    appendText("native/engine.so", "code");
    String first = computeDigest(command);

    appendText("native/engine.so", "changed");

    assertThat(!computeDigest(command).equals(first)).isEqualTo(expectsChange);
  }

  @Test
  @ExpectedToFail(value = "nights-22", withExceptions = AssertionError.class)
  void digestChangesWithAScriptWhosePathOnlyTheProgramKnows() throws Exception {
    appendText("bin/serve", ". other/server.sh\n");
    appendText("other/server.sh", "echo ready; read line\n");
    String first = computeDigest(COMMAND);

    appendText("other/server.sh", "# changed\n");

    assertThat(computeDigest(COMMAND)).isNotEqualTo(first);
  }

  private void appendText(String fileName, String text) throws IOException {
    Path file = directory.resolve(fileName);
    Files.createDirectories(file.getParent());
    Files.writeString(file, (Files.exists(file) ? Files.readString(file) : "") + text);
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(3600)));
  }

  private String computeDigest(List<String> command) throws Exception {
    Instant startTime = Instant.now().minusSeconds(1);
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("PYTHONPATH", directory.resolve("python").toString());
    builder.environment().put("CLASSPATH", "compiled:jars/engine.jar:plugins/*");
    Process process = builder.start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('r');
      return ProgramDigest.computeDigest(
          TargetSpec.forCommand(command).withUnpackedBundle(directory),
          List.of(process.pid()),
          startTime);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
