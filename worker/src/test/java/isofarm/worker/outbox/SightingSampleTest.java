package isofarm.worker.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Fingerprint;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.KnownGroup;
import isofarm.search.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;

class SightingSampleTest {
  private final SightingSample sample = new SightingSample();

  private boolean addSighting(String key, String feature, int stepCount) {
    return sample.addSighting(
        null,
        new Sighting(
            new TargetFailure.Crash(key), new Fingerprint(key, List.of(feature)), stepCount));
  }

  private List<Integer> takeStepCounts() {
    return sample.takeCandidates().stream().map(each -> each.sighting().stepCount()).toList();
  }

  @Test
  void keepsNovelSightingAndEachKeyInFlood() {
    sample.setKnownGroups(
        List.of(new KnownGroup("g").addSample(new Fingerprint("a", List.of("common")))), 1);
    for (int stepCount = 1; stepCount <= 1000; stepCount++) {
      boolean isFirst =
          addSighting(
              stepCount == 700 ? "b" : "a", stepCount == 500 ? "rare" : "common", stepCount);
      assertThat(isFirst).isEqualTo(stepCount == 1 || stepCount == 700);
    }

    assertThat(takeStepCounts()).containsExactly(500, 1, 2, 700);
  }

  @Test
  void thresholdSuppressesOffersOfSampledOutKeysUntilItHasDecayed() {
    sample.setKnownGroups(
        List.of(new KnownGroup("g").addSample(new Fingerprint("a", List.of("common")))), 1);
    addSighting("a", "common", 1);
    List<SightingSample.Candidate> offered = sample.takeCandidates();
    sample.setNoveltyThreshold(0.6);
    sample.recordStoredKey("a");
    offered.forEach(sample::recordSampledOut);

    assertThat(addSighting("a", "common", 2)).isFalse();
    assertThat(addSighting("a", "rare", 3)).isTrue();
    assertThat(addSighting("b", "common", 4)).isTrue();
    assertThat(takeStepCounts()).containsExactly(3, 4);

    addSighting("a", "common", 5);
    assertThat(takeStepCounts()).containsExactly(5);
  }

  @Test
  void offersRetainedCandidateOnlyWithNewOnes() {
    addSighting("a", "rare", 1);
    sample.takeCandidates().forEach(sample::recordSampledOut);
    assertThat(takeStepCounts()).isEmpty();

    addSighting("a", "common", 2);
    assertThat(takeStepCounts()).containsExactly(1, 2);
  }
}
