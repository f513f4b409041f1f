package isofarm.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkDirectoryTest {
  private static final Path CASES = Path.of("../testdata/format-1/log-only/expected/cases");

  @Test
  void listsTheRetainedScheduleForRetest(@TempDir Path outputDirectory) throws IOException {
    Case published =
        Json.MAPPER.readValue(CASES.resolve("c1-02ecad0a12aa.json").toFile(), Case.class);
    Case retained =
        Json.MAPPER.readValue(CASES.resolve("c1-62e33b776d42.json").toFile(), Case.class);
    ShrinkDirectory directory = new ShrinkDirectory(outputDirectory, published.id());

    directory.publishCase(published, retained, "nightly");
    assertThat(ReportCases.readDirectory(outputDirectory).cases())
        .extracting(Case::id)
        .containsExactly(published.id(), retained.id());

    directory.publishCase(published, null, "nightly");
    assertThat(ReportCases.readDirectory(outputDirectory).cases())
        .extracting(Case::id)
        .containsExactly(published.id());
  }

  @Test
  void listsTheConfirmedScheduleOfAFlakyCaseForRetest(@TempDir Path outputDirectory)
      throws IOException {
    Case confirmed =
        Json.MAPPER.readValue(CASES.resolve("c1-02ecad0a12aa.json").toFile(), Case.class);
    Case flaky =
        new Case(
            confirmed.id(),
            confirmed.group(),
            confirmed.origin(),
            confirmed.counterexample(),
            Label.FLAKY,
            new ReplayCounts(10, 5),
            confirmed.minimality(),
            1.0,
            "");
    ShrinkDirectory directory = new ShrinkDirectory(outputDirectory, flaky.id());

    directory.writeConfirmed(confirmed);
    directory.publishCase(flaky, null, "nightly");

    assertThat(ReportCases.readDirectory(outputDirectory).cases())
        .extracting(Case::replays)
        .containsExactly(flaky.replays(), confirmed.replays());
  }

  @Test
  void concurrentProcessesKeepEveryCaseInTheReport(@TempDir Path outputDirectory) throws Exception {
    List<Process> processes = new ArrayList<>();
    for (String idPrefix : List.of("a", "b", "c")) {
      processes.add(
          new ProcessBuilder(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  PublishingProcess.class.getName(),
                  outputDirectory.toString(),
                  idPrefix)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start());
    }
    for (Process process : processes) {
      assertThat(process.inputReader().readLine()).isEqualTo("ready");
    }
    for (Process process : processes) {
      process.getOutputStream().close();
    }
    for (Process process : processes) {
      assertThat(process.waitFor()).isZero();
    }

    assertThat(ReportCases.readDirectory(outputDirectory).cases())
        .hasSize(processes.size() * PublishingProcess.CASE_COUNT);
  }

  /** Publishes cases as soon as its standard input is closed. */
  static final class PublishingProcess {
    static final int CASE_COUNT = 30;

    private PublishingProcess() {}

    public static void main(String[] arguments) throws IOException {
      Case published =
          Json.MAPPER.readValue(CASES.resolve("c1-02ecad0a12aa.json").toFile(), Case.class);
      System.out.println("ready");
      System.in.transferTo(OutputStream.nullOutputStream());
      for (int index = 0; index < CASE_COUNT; index++) {
        new ShrinkDirectory(Path.of(arguments[0]), arguments[1] + index)
            .publishCase(published, null, "nightly");
      }
    }
  }
}
