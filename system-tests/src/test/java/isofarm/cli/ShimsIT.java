package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example shims and their campaign files, with default search settings. */
class ShimsIT {
  private static final Path EXAMPLES = ROOT.resolve("examples");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"rocksdb", "rocksdb-optimistic", "sqlite"})
  void passesDoctorAndShowsNoAnomalyAtPromisedLevel(String name) throws Exception {
    Path campaign = getCampaign(name);
    IsofarmProcess.Result doctor = runIsofarm(directory, "doctor", campaign);
    assertThat(doctor.exitCode()).as(doctor.toString()).isZero();

    try (IsofarmProcess run = startCampaign(campaign, "10s")) {
      IsofarmProcess.Result result = run.waitForExit();
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
    assertThat(readReport().at("/totals/transaction_count").asLong()).isPositive();
    assertThat(readReport().get("target_failures")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pessimistic", "optimistic"})
  void rocksdbSnapshotsShowWriteSkewWhenCheckedAsSerializable(String kind) throws Exception {
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            Files.readString(getCampaign("rocksdb-write-skew"))
                .replace(
                    "rocksdb-shim/serve, pessimistic",
                    Json.MAPPER.writeValueAsString(EXAMPLES + "/rocksdb-shim/serve")
                        + ", "
                        + kind));
    try (IsofarmProcess run = startCampaign(campaign, "5m")) {
      await()
          .atMost(Duration.ofMinutes(5))
          .ignoreException(FileNotFoundException.class)
          .untilAsserted(this::assertConfirmedWriteSkew);
      run.getHandle().destroy();
      run.waitForExit();
    }
    assertThat(readReport().get("cases").findValuesAsText("anomaly"))
        .doesNotContain("lost-update", "read-skew");
  }

  @Test
  void jePassesDoctorWithLockWaitsFromThreadStates() throws Exception {
    IsofarmProcess.Result doctor = runIsofarm(directory, "doctor", getCampaign("je"));

    assertThat(doctor.exitCode()).as(doctor.toString()).isZero();
    assertThat(doctor.toString()).contains("of the time in", "With batches:");
  }

  private void assertConfirmedWriteSkew() throws IOException {
    assertThat(readReport().get("cases"))
        .anySatisfy(
            published -> {
              // The one case of the group may read through a scan.
              assertThat(published.get("anomaly").asText())
                  .isIn("write-skew", "phantom-write-skew");
              assertThat(published.get("label").asText()).isEqualTo("confirmed");
              assertThat(published.get("minimal").asBoolean()).isTrue();
            });
  }

  /** Skips a Java shim's campaign outside CI if the reactor left it out, as {@code -pl} does. */
  static Path getCampaign(String name) {
    String module = name.split("-", 2)[0] + "-shim";
    assumeTrue(
        name.equals("sqlite")
            || System.getenv("CI") != null
            || Files.exists(EXAMPLES.resolve(module + "/build/" + module + ".jar")),
        "the module examples/" + module + " is not built");
    return EXAMPLES.resolve(name + ".yaml");
  }

  private IsofarmProcess startCampaign(Path campaign, String duration) throws IOException {
    return IsofarmProcess.startCampaign(directory, campaign, duration, 1, 2);
  }

  private JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
  }
}
