package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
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
}
