package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.base.Json;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Label;
import isofarm.verdict.FailOn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BuildIdentityTest {
  private final NightDriver nights = new NightDriver();

  @ParameterizedTest
  @CsvSource({
    "v1, v1, false, true",
    "started at 1, started at 2, false, true",
    "v2, v2, false, false",
    "v1, v1, true, false"
  })
  void equalBundlesAreOneBuildUnlessTheRunsShowOtherCode(
      String firstReply, String secondReply, boolean hasChangedFiles, boolean expectsSameBuild) {
    String bundleHash = nights.farm.createHash();
    nights.build = "v1";
    nights.startNight(bundleHash);
    String firstId = nights.getReport().summary().buildId();
    nights.startNight(bundleHash);

    nights.hasChangedFiles = hasChangedFiles;
    nights.build = firstReply;
    nights.recordSeed(0, Map.of());
    nights.build = secondReply;
    nights.recordSeed(1, Map.of());

    assertThat(nights.getReport().summary().buildId().equals(firstId)).isEqualTo(expectsSameBuild);
  }

  @Test
  void startTimeThatTwoRunsShareDoesNotMakeAnotherBuild() {
    String bundleHash = nights.farm.createHash();
    List<String> ids = new ArrayList<>();

    for (int night = 0; night < 2; night++) {
      nights.startCampaign(bundleHash);
      for (int run = 0; run < 2 + 2 * night; run++) {
        nights.build = "started in night " + night + " at second " + run / 2;
        nights.recordSeed(run, Map.of());
      }
      nights.finishNight();
      ids.add(nights.getReport().summary().buildId());
    }

    assertThat(ids).containsOnly(ids.get(0));
  }

  @ParameterizedTest
  @CsvSource({"v1, v2", "v2, v1"})
  void libraryThatOnlySomeWorkersHaveUpdatedMakesAnotherBuild(String first, String second) {
    String bundleHash = nights.farm.createHash();
    nights.build = "v1";
    nights.startNight(bundleHash);
    nights.recordSeed(1, Map.of());
    String firstId = nights.getReport().summary().buildId();
    nights.startNight(bundleHash);

    for (int run = 0; run < 4; run++) {
      nights.build = run % 2 == 0 ? first : second;
      nights.recordSeed(run, Map.of());
    }

    assertThat(nights.getReport().summary().buildId()).isNotEqualTo(firstId);
  }

  /** All instances of a short campaign can start in one second. */
  @ParameterizedTest
  @CsvSource({"REPRODUCED, 0", "UNUSABLE, 3"})
  void comparisonDecidesForAnEqualBundleWithAnotherReply(Verdict verdict, int expectedExitCode) {
    String bundleHash = nights.farm.createHash();
    nights.build = "started at 1";
    nights.startCampaign(bundleHash);
    nights.farm.publishCase("c1", "a", "key");
    nights.finishNight();
    nights.acceptBuild();
    nights.build = "started at 2";
    nights.startCampaign(bundleHash);
    nights.recordSeed(1, Map.of("a", 100));
    nights.recordSeed(2, Map.of());
    nights.farm.publishCase("c2", "a", "key");

    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(verdict);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expectedExitCode);
  }

  @Test
  void reportedIdTellsSecretsApartWithoutDependingOnTheirValues() {
    String bundleHash = nights.farm.createHash();
    List<String> ids = new ArrayList<>();

    for (String password : List.of("first", "second", "first")) {
      nights.campaign =
          nights.campaign.withTarget(
              TargetSpec.forCommand(List.of("server", "{port}", "--password=" + password)));
      nights.startNight(bundleHash);
      ids.add(nights.getReport().summary().buildId());
    }

    assertThat(ids).containsExactly("c1", "c2", "c1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachReplyOfAnEqualBundleIsAStoredBuildOfItsOwn(boolean hasAlternatives) {
    if (hasAlternatives) {
      ObjectNode target = Json.MAPPER.valueToTree(nights.campaign.target());
      target.putObject("settings").put("cache", "1");
      target.putObject("alternatives").putArray("cache").add("1").add("2");
      nights.campaign =
          nights.campaign.withTarget(Json.MAPPER.convertValue(target, TargetSpec.class));
    }
    String bundleHash = nights.farm.createHash();
    List<String> ids = new ArrayList<>();

    for (String reply : List.of("library-1", "library-2", "library-2", "library-1")) {
      nights.build = reply;
      nights.startCampaign(bundleHash);
      nights.recordSeed(1, Map.of());
      nights.finishNight();
      nights.acceptBuild();
      ids.add(nights.getReport().summary().buildId());
    }

    assertThat(ids).containsExactly(ids.get(0), ids.get(1), ids.get(1), ids.get(0));
    assertThat(ids.get(1)).isNotEqualTo(ids.get(0));
  }

  @ParameterizedTest
  @CsvSource({
    "CONFIRMED, key, ABSENT, 0",
    "CONFIRMED, key, ALLOWED, 0",
    "CONFIRMED, key, REPRODUCED, 1",
    "CONFIRMED, key, UNUSABLE, 1",
    "CONFIRMED, key+race, ABSENT, 1",
    "FLAKY, key, ABSENT, 1"
  })
  void equalBundlePassesOnlyIfItsReliableCaseNoLongerFails(
      Label label, String causeKey, Verdict verdict, int expectedExitCode) {
    String bundleHash = nights.farm.createHash();
    nights.startNight(bundleHash);
    nights.publishFinding(
        nights.farm.addReducedFinding("c1", "get", causeKey),
        nights.farm.createCase(4, label, FarmDriver.createCause(causeKey, "get")));
    nights.startNight(bundleHash);

    nights.reportAllRetests(verdict);

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expectedExitCode);
  }

  /** A fix of an input that is not stored also fixes the stored build. */
  @Test
  void caseThatItsControlPassesTwiceLapses() {
    nights.startBuild("first", true);
    nights.farm.publishCase("c1", "get", "key");
    List<Integer> exitCodes = new ArrayList<>();

    for (String name : List.of("second", "third", "fourth")) {
      nights.startBuild(name, true);
      nights.reportResult(
          nights.listRetests().get(0),
          new TaskResult.Retested(
              Verdict.ABSENT, "", NightDriver.NO_HIT, NightDriver.NO_HIT, null));
      exitCodes.add(nights.computeExitCode(FailOn.ANY));
    }

    assertThat(exitCodes).containsExactly(3, 3, 0);
  }
}
