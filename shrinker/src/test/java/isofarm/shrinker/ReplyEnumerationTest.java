package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Units;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyEnumerationTest {
  @ParameterizedTest
  @CsvSource({
    "LOST_UPDATE, 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT x 2; 1 COMMIT",
    "READ_SKEW, 1 GET x; 2 PUT x 1; 2 PUT y 2; 2 COMMIT; 1 GET y; 1 COMMIT",
    "WRITE_SKEW, 1 GET x; 2 GET y; 2 PUT x 1; 2 COMMIT; 1 PUT y 2; 1 COMMIT"
  })
  void everyRemovalFromATextbookCaseIsDecidedWithoutAReplay(Bug bug, String script) {
    InMemoryBuild build = InMemoryBuild.withBugs(bug);
    Counterexample textbook = build.recordFinding(script).counterexample();
    Recording recording = Recording.fromCounterexample(textbook);

    assertThat(
            ReplyEnumeration.isImpossible(textbook.steps(), build.getModel(), textbook.anomaly()))
        .isFalse();
    for (int unit : new Units(recording).listAllUnits()) {
      List<Step> removal = recording.schedule().removeUnits(IntSet.of(unit)).getSteps();
      assertThat(ReplyEnumeration.isImpossible(removal, build.getModel(), textbook.anomaly()))
          .isTrue();
    }
  }

  @Test
  void anomalyThatAFaultyEngineGivesIsNeverCalledImpossible() {
    InMemoryBuild[] builds = {
      new InMemoryBuild(
          EngineKind.SERIALIZABLE,
          EnumSet.of(Bug.LOST_UPDATE, Bug.READ_SKEW, Bug.WRITE_SKEW, Bug.PHANTOM, Bug.COIN_TOSS)),
      InMemoryBuild.withBugs(Bug.EARLY_LOCK_RELEASE, Bug.EMPTY_RANGE_UNLOCKED)
    };
    SplittableRandom random = new SplittableRandom(3);
    int anomalyCount = 0;
    for (int round = 0; round < 6000; round++) {
      InMemoryBuild build = builds[round % builds.length];
      List<Step> schedule = Scripts.parseScript(createScript(random), build.getIsolation());
      for (Anomaly anomaly : build.findAnomalies(build.recordSteps(schedule))) {
        anomalyCount++;
        assertThat(ReplyEnumeration.isImpossible(schedule, build.getModel(), anomaly))
            .as("%s in %s", anomaly.anomaly(), Scripts.formatScript(schedule))
            .isFalse();
      }
    }
    assertThat(anomalyCount).isGreaterThan(100);
  }

  private static String createScript(SplittableRandom random) {
    List<String> operations =
        List.of(
            "GET x",
            "GET y",
            "PUT x #",
            "APPEND y #,",
            "DELETE x",
            "SCAN a z",
            "GETFORUPDATE x",
            "COMMIT");
    List<String> statements = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      String operation = operations.get(random.nextInt(operations.size()));
      statements.add((1 + random.nextInt(2)) + " " + operation.replace("#", "" + index));
    }
    return String.join("; ", statements) + "; 1 COMMIT; 2 COMMIT";
  }
}
