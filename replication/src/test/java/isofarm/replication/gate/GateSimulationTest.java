package isofarm.replication.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The system property {@code isofarm.simulationSeeds} sets the number of executions. */
class GateSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("isofarm.simulationSeeds", 3000);
  private static final int MAX_SEEDS_PER_DEFECT = 20_000;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void gateKeepsRaftSafeAndLive(int size) {
    long recoveredCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        recoveredCount += new GateSimulation(size, GateDefect.NONE, seed).runSimulation();
      } catch (GateSimulation.Violation e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    System.out.printf("%d replicas: %d recovered rollbacks%n", size, recoveredCount);
    assertThat(recoveredCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "3, NO_GATE",
    "5, NO_GATE",
    "5, COUNTS_CLOSED_ACKNOWLEDGEMENTS",
    "3, COLD_START_WITH_MAJORITY",
    "5, COLD_START_WITH_MAJORITY",
    "3, IGNORES_OTHER_STARTS",
    "5, IGNORES_OTHER_STARTS"
  })
  void simulationDetectsADefect(int size, GateDefect defect) {
    Optional<String> lostEntry =
        LongStream.range(0, MAX_SEEDS_PER_DEFECT)
            .mapToObj(seed -> findViolation(size, defect, seed))
            .flatMap(Optional::stream)
            .filter(violation -> violation.contains("committed"))
            .findFirst();

    assertThat(lostEntry).isPresent();
  }

  private static Optional<String> findViolation(int size, GateDefect defect, long seed) {
    try {
      new GateSimulation(size, defect, seed).runSimulation();
      return Optional.empty();
    } catch (GateSimulation.Violation e) {
      return Optional.of(e.getMessage());
    }
  }
}
