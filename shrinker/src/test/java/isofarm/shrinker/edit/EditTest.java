package isofarm.shrinker.edit;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Verb;
import isofarm.shrinker.Scripts;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.junit.jupiter.api.Test;

class EditTest {
  private static Schedule parseSchedule(String script) {
    return Schedule.fromSteps(Scripts.parseScript(script, IsolationLevel.SERIALIZABLE));
  }

  private static String formatSchedule(Schedule schedule) {
    return Scripts.formatScript(schedule.getSteps());
  }

  @Test
  void removedOperationTakesItsResumesAlong() {
    Schedule schedule = parseSchedule("1 YIELDS ON; 1 PUT x 1; 1 RESUME; 1 COMMIT; 1 RESUME");

    assertThat(formatSchedule(schedule.removeUnits(IntSet.of(2))))
        .isEqualTo("1 YIELDS ON; 1 BEGIN; 1 COMMIT; 1 RESUME");
  }

  @Test
  void removedTransactionLeavesLaterStepsOfItsSession() {
    Schedule schedule =
        parseSchedule("1 GET x; 2 YIELDS ON; 2 GET y; 1 COMMIT; 1 MAINTAIN gc; 1 GET z");

    Schedule reduced = schedule.removeUnits(IntSet.of(0)).removeUnits(IntSet.of(3));

    assertThat(formatSchedule(reduced)).isEqualTo("1 MAINTAIN gc; 1 BEGIN; 1 GET z");
  }

  @Test
  void renamedScanCoversTheSameKeys() {
    Schedule schedule = parseSchedule("1 SCAN k10 k20; 1 PUT k15 77; 1 APPEND k20 88,; 1 GET k05");

    assertThat(
            formatSchedule(
                Renaming.renameValues(
                    Renaming.renameKeys(schedule, "", key -> true), write -> true)))
        .isEqualTo("1 BEGIN; 1 SCAN b d; 1 PUT c 1; 1 APPEND d 2,; 1 GET a");
  }

  @Test
  void renamingNeverMergesKeys() {
    Schedule schedule = parseSchedule("1 GET key; 1 GET x");

    assertThat(Renaming.listKeys(Renaming.renameKeys(schedule, "", "key"::equals))).hasSize(2);
  }

  @Test
  void successiveTransactionsShareASessionUnlessOneIsLeftOpen() {
    Schedule schedule = parseSchedule("7 GET x; 7 COMMIT; 5 GET y; 9 GET z; 9 COMMIT; 3 GET x");

    assertThat(formatSchedule(Reordering.compactSessions(schedule)))
        .isEqualTo(
            "1 BEGIN; 1 GET x; 1 COMMIT; 1 BEGIN; 1 GET y; 2 BEGIN; 2 GET z; 2 COMMIT; 2 BEGIN; 2 GET x");
  }

  @Test
  void runsMergeInBothDirections() {
    assertThat(Reordering.listRunMerges(parseSchedule("1 GET x; 2 GET y; 1 COMMIT")))
        .extracting(EditTest::formatSchedule)
        .containsExactly(
            "1 BEGIN; 1 GET x; 1 COMMIT; 2 BEGIN; 2 GET y",
            "2 BEGIN; 2 GET y; 1 BEGIN; 1 GET x; 1 COMMIT");
  }

  @Test
  void scanIsReplacedByReadsOfTheWrittenKeysInItsRange() {
    Schedule schedule = parseSchedule("1 SCAN a c; 2 PUT b 1; 2 PUT a 2; 2 PUT c 3");

    assertThat(formatSchedule(Rewrites.replaceVerb(schedule, Verb.SCAN)))
        .startsWith("1 BEGIN; 1 GET a; 1 GET b; 2 BEGIN");
  }
}
