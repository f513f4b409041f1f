package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The conditions of a minimal container. */
class ContainerIT {
  @TempDir Path directory;

  @Test
  void bundleMayHaveNonAsciiNamesInThePosixLocale() throws Exception {
    try (ZipOutputStream zip =
        new ZipOutputStream(Files.newOutputStream(directory.resolve("build.zip")))) {
      zip.putNextEntry(new ZipEntry("donn\u00e9es"));
    }
    Path campaign =
        IsofarmProcess.writeStandinCampaign(directory, "--engine serializable", "serializable");
    Files.writeString(
        campaign, Files.readString(campaign).replace("target:", "target:\n  bundle: build.zip"));

    IsofarmProcess.Result result =
        IsofarmProcess.runWithEnvironment(
            directory,
            Map.of("LC_ALL", "POSIX"),
            "fuzz",
            campaign,
            "--seed=1",
            "--operations=2000",
            "--out=out");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
  }

  @Test
  void decompressionLoadsNoLibraryFromTheTemporaryDirectory() throws Exception {
    IsofarmProcess.Result result =
        IsofarmProcess.runWithEnvironment(
            directory,
            Map.of("ISOFARM_JAVA_OPTS", "-Djava.io.tmpdir=" + directory.resolve("missing")),
            "check",
            IsofarmProcess.ROOT.resolve("history/src/test/resources/format-1/lost-update.finding"),
            "--model=serializable");

    assertThat(result.stdout()).as(result.stderr()).contains("lost-update");
  }

  @Test
  void launcherReapsOrphansAsInitProcess() throws Exception {
    List<String> unshare = List.of("--pid", "--fork", "--kill-child", "--mount-proc");
    assumeTrue(runUnshare(unshare, "true").exitCode() == 0, "PID namespaces are unavailable");
    // The target exits with code 7 once its orphan has been reaped.
    Files.writeString(
        directory.resolve("c.yaml"),
        """
        target:
          command: [sh, -c, 'orphan=$(sleep 0.1 & echo $!); while [ -e /proc/$orphan ]; do sleep 0.1; done; exit 7', '{port}']
        isolation: serializable
        """);

    IsofarmProcess.Result result = runUnshare(unshare, IsofarmProcess.LAUNCHER, "doctor", "c.yaml");

    assertThat(result.stderr()).contains("exited with code 7");
    assertThat(result.exitCode()).isEqualTo(3);
  }

  private IsofarmProcess.Result runUnshare(List<String> options, Object... command)
      throws IOException, InterruptedException {
    try (IsofarmProcess process =
        new IsofarmProcess(
            Path.of("unshare"),
            directory,
            Stream.concat(options.stream(), Stream.of(command)).toArray())) {
      return process.waitForExit();
    }
  }
}
