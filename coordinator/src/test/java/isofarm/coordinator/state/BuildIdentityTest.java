package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.history.finding.Label;
import isofarm.verdict.FailOn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
