package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.IsolationLevel;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the engines with {@link ReferenceModel}; {@code -Dstandin.seedCount} runs longer. */
class EngineModelTest {
  private static final int SEED_COUNT = Integer.getInteger("standin.seedCount", 150);
  private static final int STEP_COUNT = 2000;

  @ParameterizedTest
  @CsvSource({
    "SNAPSHOT, SNAPSHOT_ISOLATION",
    "SNAPSHOT, SNAPSHOT_ISOLATION READ_COMMITTED",
    "SERIALIZABLE, SERIALIZABLE",
    "SERIALIZABLE, SERIALIZABLE SNAPSHOT_ISOLATION READ_COMMITTED",
    "LOCKING, SERIALIZABLE",
    "LOCKING, SERIALIZABLE READ_COMMITTED"
  })
  void correctEngineMatchesModel(EngineKind engine, String levelNames) {
    List<IsolationLevel> levels =
        Arrays.stream(levelNames.split(" ")).map(IsolationLevel::valueOf).toList();
    long commitCount = 0;
    long blockedCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      RandomRun run = new RandomRun(engine, levels, Set.of(), seed).executeSteps(STEP_COUNT);
      assertThat(run.model.findViolations()).as("seed %d", seed).isEmpty();
      commitCount += run.model.getCommitCount();
      blockedCount += run.blockedCount;
    }
    System.out.printf("%s %s: %d commits, %d blocked%n", engine, levels, commitCount, blockedCount);
    assertThat(commitCount).isGreaterThan(50L * SEED_COUNT);
    assertThat(blockedCount).isGreaterThan(10L * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "LOST_UPDATE",
        "READ_SKEW",
        "WRITE_SKEW",
        "PHANTOM",
        "READ_ONLY_UNCERTIFIED",
        "PUBLISH_BEFORE_INSTALL",
        "GC_IGNORES_READERS",
        "EARLY_LOCK_RELEASE",
        "EMPTY_RANGE_UNLOCKED",
        "UNLOCK_BEFORE_UNDO"
      })
  void modelDetectsBug(Bug bug) {
    assertThat(
            LongStream.range(0, 500)
                .anyMatch(
                    seed ->
                        !executeRun(bug.getEngine(), Set.of(bug), seed)
                            .model
                            .findViolations()
                            .isEmpty()))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SERIALIZABLE", "LOCKING"})
  void allBugsTogetherKeepWaitsExactAndRepliesDeterministic(EngineKind engine) {
    Set<Bug> bugs = EnumSet.allOf(Bug.class);
    bugs.removeIf(bug -> !engine.supportsBug(bug));
    for (long seed = 0; seed < SEED_COUNT / 3; seed++) {
      assertThat(executeRun(engine, bugs, seed).transcript)
          .isEqualTo(executeRun(engine, bugs, seed).transcript);
    }
  }

  private static RandomRun executeRun(EngineKind engine, Set<Bug> bugs, long seed) {
    return new RandomRun(engine, List.of(engine.getStrongestLevel()), bugs, seed)
        .executeSteps(STEP_COUNT);
  }
}
