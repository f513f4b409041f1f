package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Fingerprint;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Verb;
import isofarm.target.ExcuseCounter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DamagedKeysTest {
  private static Sighting createSighting(int stepCount, String... keys) {
    Proof proof =
        new Proof(
            List.of(),
            Stream.of(keys).map(key -> new Observation(0, 0, Verb.GET, key, null)).toList());
    return new Sighting(
        new Anomaly("lost-commit", "", "lost-commit", ConsistencyModel.SERIALIZABLE, proof),
        new Fingerprint("lost-commit", List.of(), 1),
        stepCount);
  }

  @Test
  void keepsTheEarliestSightingOfEachKey() {
    DamagedKeys keys = new DamagedKeys();
    ExcuseCounter excuses = new ExcuseCounter();
    Sighting first = createSighting(10, "x");
    Sighting otherKey = createSighting(40, "y");
    Sighting crash = new Sighting(new TargetFailure.Crash("exit"), first.fingerprint(), 50);

    assertThat(keys.selectFirstSightings(List.of(createSighting(20, "x", "y"), first), excuses))
        .containsExactly(first);
    assertThat(
            keys.selectFirstSightings(List.of(createSighting(30, "x"), otherKey, crash), excuses))
        .containsExactly(otherKey, crash);
    assertThat(excuses.takeCounts()).containsEntry(Excuse.DAMAGED_KEY, 2L);
  }
}
