package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One worker on each core of a machine must fit into its memory. */
class WorkerMemoryIT {
  private static final long MACHINE_BYTES = 32L << 30;

  @Test
  void youngGenerationsOfPinnedWorkersLeaveMostMemoryFree(@TempDir Path directory)
      throws Exception {
    String core = findNumber(Files.readString(Path.of("/proc/self/status")), "Cpus_allowed_list:");
    String command =
        "echo cores $(nproc --all); ISOFARM_JAVA_OPTS='-XX:MaxRAM=%d -XX:+PrintFlagsFinal' taskset -c %s '%s' worker --help"
            .formatted(MACHINE_BYTES, core, IsofarmProcess.LAUNCHER);
    try (var shell = new IsofarmProcess(Path.of("sh"), directory, "-c", command)) {
      String output = shell.waitForExit().stdout();

      long workerCount = Math.min(16, Long.parseLong(findNumber(output, "cores")));
      assertThat(workerCount * Long.parseLong(findNumber(output, " MaxNewSize +=")))
          .isLessThanOrEqualTo(MACHINE_BYTES / 4);
    }
  }

  private static String findNumber(String text, String prefixPattern) {
    Matcher matcher = Pattern.compile(prefixPattern + "\\s*(\\d+)").matcher(text);
    assertThat(matcher.find()).as(text).isTrue();
    return matcher.group(1);
  }
}
