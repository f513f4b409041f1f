package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess.Result;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stand-in's bugs in scan options, range deletes, savepoints and conditional puts. */
class OperationBugsIT {
  /** Over ten times the mean that the rarest of these bugs needs. */
  private static final int MAX_SEED_COUNT = 20;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "reverse-range-unmarked, serializable, serializable, REVERSE",
    "limit-unmarks-last-row, serializable, serializable, LIMIT",
    "range-delete-skips-own-inserts, snapshot, snapshot-isolation, DELETERANGE",
    "savepoint-releases-read-locks, locking, serializable, ROLLBACKTO",
    "conditional-put-unvalidated, snapshot, snapshot-isolation, PUTIF"
  })
  void defaultSearchGivesACaseThatOnlyTheFaultyBuildFails(
      String bug, String engine, String isolation, String expectedWord) throws Exception {
    Path faulty =
        writeStandinCampaign(
            directory, "--engine " + engine + " --bug " + bug, isolation, "execution: native");
    Path fixed =
        writeStandinCampaign(directory, "--engine " + engine, isolation, "execution: native");

    Result shrink =
        runIsofarm(
            directory,
            "shrink",
            fuzzUntilFinding(faulty),
            "--campaign",
            faulty,
            "--out",
            "shrunk",
            "--slots",
            1);

    assertThat(shrink.stdout()).as(shrink.toString()).contains("1-minimal", expectedWord);
    Path caseFile = findFirstFile(directory.resolve("shrunk/cases"), "*.json");
    assertThat(runIsofarm(directory, "replay", caseFile, "--campaign", faulty).exitCode()).isOne();
    assertThat(runIsofarm(directory, "replay", caseFile, "--campaign", fixed).exitCode()).isZero();
  }

  private Path fuzzUntilFinding(Path campaign) throws Exception {
    for (int seed = 1; seed <= MAX_SEED_COUNT; seed++) {
      Path output = directory.resolve("run" + seed);
      if (runIsofarm(
                  directory,
                  "fuzz",
                  campaign,
                  "--seed",
                  seed,
                  "--operations",
                  30_000,
                  "--out",
                  output)
              .exitCode()
          == 1) {
        return findFirstFile(output, "1-*.finding");
      }
    }
    throw new AssertionError(MAX_SEED_COUNT + " seeds gave no finding");
  }

  private static Path findFirstFile(Path parent, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
      return files.iterator().next();
    }
  }
}
