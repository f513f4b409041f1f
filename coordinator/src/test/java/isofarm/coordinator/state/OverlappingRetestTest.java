package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.verdict.FailOn;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which findings of a running campaign a later one retests. */
class OverlappingRetestTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @Test
  void findingThatIsStillBeingShrunkIsRetestedAsACase() {
    nights.startNight(farm.createHash());
    String id = farm.addFinding("c1", "x");
    nights.startCampaign(farm.createHash());
    nights.reportAllRetests(Verdict.UNDECIDABLE);
    assertThat(farm.leaseTasks("a", 8)).noneMatch(Task.Retest.class::isInstance);
    assertThat(farm.getSummary("c2").unfinishedTaskCount()).isOne();

    Cause cause = FarmDriver.createCause("key", "x");
    farm.runTask(new Task.Reduce(0, "c1", id, false, 0), farm.createReduction(cause));
    nights.reportAllRetests(Verdict.UNDECIDABLE);
    farm.runTask(
        new Task.Publish(0, "c1", id, cause, false, 0), farm.createCase(4, Label.CONFIRMED, cause));
    nights.reportAllRetests(Verdict.ABSENT);

    assertThat(nights.listStatuses()).containsExactly("g1 fixed");
    assertThat(nights.getFirstGroup().decisions()).isEmpty();
  }

  @Test
  void findingThatArrivesAfterTheEndDoesNotChangeTheVerdict() {
    nights.startNight(farm.createHash());
    nights.startCampaign(farm.createHash());
    nights.finishNight();
    farm.advanceSeconds(1);

    farm.publishCase("c1", "x", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void seedsOfAFuzzingCampaignAddAComparisonToAnother(boolean isDraining) {
    nights.startNight(farm.createHash());
    IntStream.range(0, 60).forEach(number -> nights.recordSeed(number, Map.of()));
    nights.startNight(farm.createHash());
    nights.recordSeed(0, Map.of());
    String id = farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.UNDECIDABLE);
    nights.startCampaign(farm.createHash());
    nights.recordSeed(0, Map.of());
    nights.reportAllRetests(Verdict.REPRODUCED);
    if (isDraining) {
      nights.startDrain();
    }
    assertThat(nights.listComparisons()).isEmpty();

    // At the lower rate, the 60 seeds of c1 no longer show that its build lacks the bug.
    nights.campaignId = "c2";
    IntStream.range(1, 5).forEach(number -> nights.recordSeed(number, Map.of()));
    nights.campaignId = "c3";

    assertThat(nights.listComparisons()).extracting(Task.Compare::findingId).containsExactly(id);
  }

  @Test
  void onlyTheSeedThatAddsAComparisonInvalidatesTheGate() {
    nights.startNight(farm.createHash());
    IntStream.range(0, 2000).forEach(number -> nights.recordSeed(number, Map.of()));
    nights.startNight(farm.createHash());
    nights.recordSeed(0, Map.of());
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.UNDECIDABLE);
    nights.startCampaign(farm.createHash());
    nights.recordSeed(0, Map.of());
    nights.reportAllRetests(Verdict.REPRODUCED);
    Supplier<CampaignGate> getGate =
        () -> farm.machine.readState(view -> view.state.getGate(view.state.getCampaign("c3")));
    CampaignGate cached = getGate.get();

    // One sighting in 106 seeds is the first rate at which 2,000 seeds miss it with over 5%.
    IntStream.range(1, 104).forEach(number -> nights.recordSeed(number, Map.of()));
    assertThat(getGate.get()).isSameAs(cached);
    assertThat(nights.listComparisons()).isEmpty();

    nights.recordSeed(104, Map.of());
    assertThat(nights.listComparisons()).hasSize(1);
  }

  @Test
  void campaignDoesNotEndInTheTickThatAddsRetests() {
    nights.startNight(farm.createHash());
    nights.campaign = Samples.createCampaign(Duration.ofSeconds(3));
    nights.startCampaign(farm.createHash());
    farm.addFinding("c1", "x");
    nights.recordSeed(0, Map.of());
    farm.apply(
        new Command.ChangePhase("c1", CampaignState.FUZZING, CampaignState.FINISHED, null, null),
        Boolean.class);
    farm.apply(
        new Command.ChangePhase("c2", CampaignState.FUZZING, CampaignState.DRAINING, null, null),
        Boolean.class);

    farm.advanceSeconds(1);

    assertThat(farm.getSummary("c2").state()).isEqualTo(CampaignState.DRAINING);
  }
}
