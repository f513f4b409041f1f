package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.Bug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          EARLY_LOCK_RELEASE | missed-read-lock | 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT x 2; 1 COMMIT
          EARLY_LOCK_RELEASE | missed-read-lock | 1 GET x; 2 PUT x 1; 2 COMMIT; 1 GET x; 1 COMMIT
          EARLY_LOCK_RELEASE | missed-read-lock | 1 GET x; 2 GET y; 2 PUT x 1; 2 COMMIT; 1 PUT y 2; 1 COMMIT
          EMPTY_RANGE_UNLOCKED | missed-read-lock+scan | 1 SCAN a c; 2 PUT b 1; 2 COMMIT; 1 SCAN a c; 1 COMMIT
          GROUP_GRANT_OVERRUN | lock-queue | 1 APPEND x 1,; 2 GET x; 3 APPEND x 2,; 1 COMMIT; 3 COMMIT; 2 GET x; 2 COMMIT
          VICTIM_CLEARS_HOLDERS | aborted-wait | 1 APPEND x 1,; 2 APPEND y 2,; 1 GET y; 2 GET x; 3 APPEND x 3,; 3 COMMIT; 1 GET x; 1 COMMIT
          UNLOCK_BEFORE_UNDO | yield:rollback-undo | 1 YIELDS ON; 1 PUT x 1; 1 ROLLBACK; 2 GET x; 2 COMMIT; 1 RESUME
          UNLOCK_BEFORE_UNDO | yield:rollback-undo | 1 YIELDS ON; 1 APPEND x 1,; 1 ROLLBACK; 2 APPEND x 2,; 1 RESUME; 2 GET x; 2 COMMIT
          LOCKING_READ_LATEST | late-read+locking-read | 1 GET x; 2 PUT x 1; 2 COMMIT; 1 GETFORUPDATE x; 1 COMMIT
          LOCKING_READ_LATEST | late-read+locking-read | 1 GETFORUPDATE x; 2 GETFORUPDATE x; 1 PUT x 1; 1 COMMIT; 2 GET x; 2 COMMIT
          LOCKING_READ_LATEST | late-read+locking-read | 2 PUT x 1; 2 COMMIT; 1 GET x; 2 DELETE x; 2 COMMIT; 1 GETFORUPDATE x; 1 COMMIT
          DELETE_ERASES_STAMP | write-overlap+delete | 2 PUT x 0; 2 COMMIT; 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 2 DELETE x; 2 COMMIT; 1 PUT x 2; 1 COMMIT
          """)
  void casesOfOneBugShareAKey(Bug bug, String expectedKey, String script) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(bug);

    assertThat(ShrinkerTest.shrinkFinding(build.recordFinding(script), build).groupKey())
        .isEqualTo(expectedKey);
  }

  @Test
  void abortsByATimerAddNoFeature() throws Exception {
    InMemoryBuild quiet = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    for (int seed = 0; seed < 50; seed++) {
      InMemoryBuild noisy = InMemoryBuild.withBugs(Bug.LOST_UPDATE).setDrift(0.1).setSeed(seed);

      assertThat(
              ShrinkerTest.shrinkFinding(quiet.recordFinding(Scripts.LOST_UPDATE), noisy)
                  .groupKey())
          .as("seed %d", seed)
          .isEqualTo("write-overlap+peer-reads-key");
    }
  }
}
