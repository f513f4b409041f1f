package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.work.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionPolicyTest {
  private FarmDriver farm = new FarmDriver();
  private NightDriver nights = new NightDriver(farm);

  @Test
  void replacedBaselineStaysForThePeriodAfterItsLastUse() {
    nights.startCampaign(farm.createHash());
    nights.finishNight();
    nights.acceptBuild();
    assertThat(listStoredBuildsAfter(Duration.ofDays(30))).containsExactly("c1");
    nights.startCampaign(farm.createHash());
    nights.finishNight();

    nights.acceptBuild();

    assertThat(listStoredBuildsAfter(Duration.ofDays(6))).containsExactly("c1", "c2");
    assertThat(listStoredBuildsAfter(Duration.ofDays(2))).containsExactly("c2");
  }

  @Test
  void buildOfEachCaseStaysUntilItsGroupIsFixed(@TempDir Path directory) throws IOException {
    farm = new FarmDriver(directory);
    nights = new NightDriver(farm);
    int nightCount = 30;
    for (int night = 0; night < nightCount; night++) {
      nights.startCampaign(farm.createHash());
      farm.publishCase(nights.campaignId, "x", "key");
      nights.reportAllRetests(Verdict.REPRODUCED);
      nights.reportAllComparisons(Verdict.REPRODUCED);
      nights.finishNight();
      farm.advanceSeconds(3);
      farm.coordinator.archiveDueCampaigns();
    }
    assertThat(farm.machine.<Integer>readState(view -> view.state.findings.size()))
        .isLessThan(nightCount);
    assertThat(listStoredBuildsAfter(Duration.ofDays(8))).hasSize(nightCount);

    for (int night = 0; night < 2; night++) {
      nights.startCampaign(farm.createHash());
      while (!nights.listRetests().isEmpty()) {
        nights.reportAllRetests(Verdict.ABSENT);
      }
      nights.finishNight();
    }
    nights.acceptBuild();

    // A case that is absent without a control still keeps its build.
    assertThat(listStoredBuildsAfter(Duration.ofDays(8))).hasSizeLessThan(10).doesNotContain("c1");
  }

  @Test
  void dataDigestsStayAsLongAsTheirBundleAndEnterNoArchive() {
    for (String digests : List.of("digest-1", "digest-2")) {
      farm.dataDigests = digests;
      nights.startCampaign(farm.createHash());
      nights.finishNight();
      nights.acceptBuild();
    }
    assertThat(getDataDigests("c1")).isEqualTo("digest-1");

    assertThat(listStoredBuildsAfter(Duration.ofDays(8))).containsExactly("c2");

    assertThat(getDataDigests("c1")).isEmpty();
    assertThat(getDataDigests("c2")).isEqualTo("digest-2");
    assertThat(
            farm.machine.<String>readState(
                view -> view.state.getCampaign("c2").header.submission().dataDigests()))
        .isEmpty();
  }

  private String getDataDigests(String campaignId) {
    return farm.machine.readState(view -> view.getDefinition(campaignId).dataDigests());
  }

  private List<String> listStoredBuildsAfter(Duration duration) {
    farm.coordinator.advanceTime(duration);
    farm.advanceSeconds(3);
    return farm.machine.readState(
        view ->
            view.state.campaigns.stream()
                .filter(view.state::hasStoredBuild)
                .map(CampaignRecord::getId)
                .toList());
  }
}
