package isofarm.history.finding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CauseSimilarityTest {
  @ParameterizedTest
  @CsvSource({
    "intermediate-state+preemption:commit, intermediate-state+preemption:server+0x1f",
    "intermediate-state+preemption:commit+background-work, wrong-version+fault:hold-sync",
    "wrong-version+fault:kill+race:overlapping-steps, intermediate-state+fault:kill+preemption:sync",
    "wrong-version+fault:kill+long-value, wrong-version+fault:power-loss+sleep",
    "crash+fault:power-loss+long-value, crash+fault:kill+fault:power-loss+repeated-fault"
  })
  void exchangeableConditionsGetAnExperiment(String firstKey, String secondKey) {
    assertThat(estimateSimilarity(firstKey, secondKey)).isBetween(1, 100);
  }

  @ParameterizedTest
  @CsvSource({
    "lost-update, stale-read",
    "wrong-version+task:gc, wrong-version+sleep",
    "lost-update, intermediate-state+preemption:commit",
    "intermediate-state+chance, intermediate-state+preemption:commit",
    "wrong-version+fault:kill+delete, wrong-version+fault:kill+abort",
    "wrong-version+fault:power-loss, crash+fault:power-loss",
    "wrong-version+unreachable-node, wrong-version+fault:kill"
  })
  void otherCausesGetNone(String firstKey, String secondKey) {
    assertThat(estimateSimilarity(firstKey, secondKey)).isZero();
  }

  @Test
  void causesThatBothNeedARestartAreTriedFirst() {
    String key = "intermediate-state+fault:kill+preemption:commit";
    assertThat(estimateSimilarity(key, "wrong-version+fault:power-loss+race:overlapping-steps"))
        .isGreaterThan(estimateSimilarity(key, "intermediate-state+preemption:commit"));
  }

  private static int estimateSimilarity(String firstKey, String secondKey) {
    Cause first = new Cause(firstKey, "", "", "");
    Cause second = new Cause(secondKey, "", "", "");
    int similarity = CauseSimilarity.estimateSimilarity(first, second);
    assertThat(CauseSimilarity.estimateSimilarity(second, first)).isEqualTo(similarity);
    return similarity;
  }
}
