package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.server.Database;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each bug's smallest known case, bugs/NAME.txt, with the bug on and off. */
class BugScriptTest {
  private static final int SEED_COUNT = 20;

  /** Returns the bugs of the in-memory engines; {@link FaultScriptTest} has the others. */
  static Stream<Bug> listBugs() {
    return Stream.of(Bug.values()).filter(bug -> !bug.getEngine().isPersistent());
  }

  static Stream<Bug> listDeterministicBugs() {
    return listBugs().filter(bug -> bug != Bug.COIN_TOSS && bug != Bug.PROCESS_COIN_TOSS);
  }

  @ParameterizedTest
  @MethodSource("listDeterministicBugs")
  void bugProducesItsAnomaly(Bug bug) throws IOException {
    assertThat(executeScript(bug, bug.getEngine(), Set.of(bug)).findMismatches(true)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void correctEngineProducesNoAnomaly(Bug bug) throws IOException {
    assertThat(executeScript(bug, bug.getEngine(), Set.of()).findMismatches(false)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void catalogStatesSizeOfScript(Bug bug) throws IOException {
    List<Script.Step> steps = Script.loadForBug(bug).steps();
    assertThat(steps).filteredOn(Script.Step::isOperation).hasSize(bug.getOperationCount());
    assertThat(steps).filteredOn(Script.Step::endsTransaction).hasSize(bug.getTransactionCount());
  }

  @Test
  void demonstrationBugsWorkTogetherAndIndependentlyAtSerializable() throws IOException {
    Set<Bug> bugs = EnumSet.of(Bug.LOST_UPDATE, Bug.READ_SKEW, Bug.WRITE_SKEW);
    for (Bug bug : bugs) {
      Set<Bug> otherBugs = EnumSet.copyOf(bugs);
      otherBugs.remove(bug);
      assertThat(executeScript(bug, EngineKind.SERIALIZABLE, bugs).findMismatches(true)).isEmpty();
      assertThat(executeScript(bug, EngineKind.SERIALIZABLE, otherBugs).findMismatches(false))
          .isEmpty();
    }
  }

  @Test
  void neitherBugOfPairExplainsCaseOfOther() throws IOException {
    assertThat(
            executeScript(Bug.PAIR_RARE, EngineKind.SNAPSHOT, Set.of(Bug.PAIR_COMMON))
                .findMismatches(false))
        .isEmpty();
    assertThat(
            executeScript(Bug.PAIR_COMMON, EngineKind.SNAPSHOT, Set.of(Bug.PAIR_RARE))
                .findMismatches(false))
        .isEmpty();
  }

  @Test
  void coinIsTossedPerOccurrence() throws IOException {
    assertThat(countHits(Bug.COIN_TOSS, 0)).isStrictlyBetween(0, SEED_COUNT);
  }

  @Test
  void coinIsTossedPerProcess() throws IOException {
    Set<Integer> hitCounts = new HashSet<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      hitCounts.add(countHits(Bug.PROCESS_COIN_TOSS, seed));
    }
    assertThat(hitCounts).containsExactlyInAnyOrder(0, SEED_COUNT);
  }

  /** Repeats the bug's script on one database and counts the runs that show the anomaly. */
  private static int countHits(Bug bug, long seed) throws IOException {
    Database database = TestDatabases.createDatabase(bug.getEngine(), Set.of(bug), seed);
    int hitCount = 0;
    for (int run = 0; run < SEED_COUNT; run++) {
      if (new ScriptRun(database, IsolationLevel.SNAPSHOT_ISOLATION, Script.loadForBug(bug))
          .findMismatches(true)
          .isEmpty()) {
        hitCount++;
      }
    }
    return hitCount;
  }

  private static ScriptRun executeScript(Bug scriptBug, EngineKind engine, Set<Bug> enabledBugs)
      throws IOException {
    return new ScriptRun(
        TestDatabases.createDatabase(engine, enabledBugs, 0),
        engine.getStrongestLevel(),
        Script.loadForBug(scriptBug));
  }
}
