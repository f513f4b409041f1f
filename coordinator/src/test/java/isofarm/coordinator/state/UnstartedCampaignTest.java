package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.report.CampaignSummary;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each gate reads all campaigns of its name, so one for each queued campaign is quadratic. */
class UnstartedCampaignTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listAndTickDeriveNoJobsForACampaignThatHasNotStarted(boolean isCancelled) {
    NightDriver nights = new NightDriver();
    FarmDriver farm = nights.farm;
    nights.startNight(farm.createHash());
    farm.publishCase("c1", "x", "key");
    nights.startNight(farm.createHash());
    String queuedId = farm.submitCampaign(nights.campaign, farm.createHash(), true);
    if (isCancelled) {
      farm.cancelCampaign(queuedId);
    }
    farm.advanceSeconds(3);

    List<CampaignSummary> summaries =
        farm.machine.readState(view -> view.getReports().listCampaigns());

    assertThat(summaries.subList(0, 2))
        .map(CampaignSummary::unfinishedTaskCount)
        .containsExactly(0, 1);
    boolean hasBacklog =
        farm.machine.readState(view -> view.state.getCampaign(queuedId).backlog != null);
    assertThat(hasBacklog).isFalse();
  }

  @Test
  @ExpectedToFail(value = "slow-campaign-list", withExceptions = AssertionError.class)
  void listDerivesNoJobsForACampaignThatWasCancelledAfterItsStart() {
    NightDriver nights = new NightDriver();
    nights.startNight(null);
    nights.farm.cancelCampaign("c1");

    boolean hasBacklog =
        nights.farm.machine.readState(
            view -> {
              var unused = view.getReports().listCampaigns();
              return view.state.getCampaign("c1").backlog != null;
            });

    assertThat(hasBacklog).isFalse();
  }
}
