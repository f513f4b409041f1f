package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.campaign.Submission;
import isofarm.config.Campaign;
import isofarm.coordinator.command.Command;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a campaign of the submit token cannot do to those of the admin token. */
class SubmitTokenTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  private String submitCampaign(String idempotencyKey, Campaign campaign, boolean isRestricted) {
    String bundleHash = farm.createHash();
    farm.apply(new Command.AddBundle(bundleHash), Boolean.class);
    nights.campaignId =
        farm.coordinator.submitCampaign(
            new Submission(idempotencyKey, campaign, 1, bundleHash, false, false)
                .withRestricted(isRestricted));
    farm.startCampaigns();
    return nights.campaignId;
  }

  @Test
  void priorityAboveTheDefaultNeedsTheAdminToken() {
    Campaign campaign = nights.campaign.withNameAndPriority("pull-1", 2);

    assertThatThrownBy(() -> submitCampaign("first", campaign, true))
        .hasMessageContaining("priority 2 needs the admin token");
    assertThat(submitCampaign("second", campaign, false)).isEqualTo("c1");
  }

  @Test
  void earlierCampaignWithTheSameNameIsNoBaselineOfTheAdminToken() {
    submitCampaign("first", nights.campaign, true);
    nights.finishNight();

    String id = submitCampaign("second", nights.campaign, false);

    assertThat(
            farm.machine.<List<String>>readState(
                view -> List.copyOf(view.state.getCampaign(id).waivedIds)))
        .isEmpty();
  }

  @Test
  void bugThatTheSubmitTokenHasReportedUnderTheSameNameIsNewForTheAdminToken() {
    String firstId = submitCampaign("first", nights.campaign, true);
    farm.publishCase(firstId, "key", "cause");
    nights.finishNight();

    String id = submitCampaign("second", nights.campaign, false);
    assertThat(nights.listRetests()).isEmpty();
    farm.publishCase(id, "key", "cause");
    nights.finishNight();

    assertThat(nights.listStatuses()).containsExactly("g2 new");
    assertThat(ReportVerdict.judgeReport(nights.getReport(), List.of(FailOn.NEW)).getExitCode())
        .isOne();
  }

  @Test
  void idempotencyKeyOfTheSubmitTokenDoesNotBlockTheAdminToken() {
    submitCampaign("night-7", nights.campaign.withNameAndPriority("pull-1", 1), true);

    assertThat(submitCampaign("night-7", nights.campaign, false)).isEqualTo("c2");
  }
}
