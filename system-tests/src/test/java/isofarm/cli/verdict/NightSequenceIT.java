package isofarm.cli.verdict;

import static isofarm.cli.verdict.Behavior.ALL_WRITERS_ABORT;
import static isofarm.cli.verdict.Behavior.MANY_WRITERS_ABORT;
import static isofarm.cli.verdict.Behavior.SCANS_FAIL;
import static isofarm.cli.verdict.Behavior.SOME_COMMITS_DELAYED;
import static isofarm.cli.verdict.Behavior.STALE_SNAPSHOTS;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.cli.verdict.Night.Ending;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sequences of nights on correct and broken builds. {@code -Disofarm.nightSequences} is the number
 * of random ones, {@code -Disofarm.nightSeed} is their first seed, and {@code -Disofarm.nights}
 * their length. The test's output has each night's report.
 */
class NightSequenceIT {
  private static final int RANDOM_SEQUENCE_COUNT = Integer.getInteger("isofarm.nightSequences", 2);
  private static final long FIRST_SEED = Long.getLong("isofarm.nightSeed", 1);
  private static final int NIGHT_COUNT = Integer.getInteger("isofarm.nights", 4);

  /**
   * The first two have every ending, every status, muting and an unusable build, and their bugs
   * leave few pending findings to retest. They are written out, since a new behavior changes every
   * draw.
   */
  static Stream<Arguments> listSequences() {
    String changes = "new,regressed";
    return Stream.concat(
        Stream.of(
            Arguments.of(
                19_668,
                List.of(
                    new Night(
                        List.of(SOME_COMMITS_DELAYED, STALE_SNAPSHOTS),
                        "any",
                        Ending.KILLED,
                        false),
                    new Night(
                        List.of(SOME_COMMITS_DELAYED, STALE_SNAPSHOTS),
                        changes,
                        Ending.DRAINED,
                        false),
                    new Night(
                        List.of(MANY_WRITERS_ABORT, ALL_WRITERS_ABORT),
                        "new",
                        Ending.DRAINED,
                        false),
                    new Night(List.of(SOME_COMMITS_DELAYED), changes, Ending.DRAINED, false))),
            Arguments.of(
                216_335,
                List.of(
                    new Night(
                        List.of(SOME_COMMITS_DELAYED, SCANS_FAIL), "any", Ending.TIMED_OUT, false),
                    new Night(List.of(Behavior.PLAIN), changes, Ending.DRAINED, false),
                    new Night(
                        List.of(MANY_WRITERS_ABORT, SCANS_FAIL), changes, Ending.DRAINED, false),
                    new Night(
                        List.of(MANY_WRITERS_ABORT, SCANS_FAIL), "any", Ending.DRAINED, true)))),
        LongStream.range(FIRST_SEED, FIRST_SEED + RANDOM_SEQUENCE_COUNT)
            .mapToObj(seed -> Arguments.of(seed, Night.drawSequence(seed, NIGHT_COUNT))));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSequences")
  void brokenBuildNeverPassesAndCorrectBuildNeverFails(
      long seed, List<Night> nights, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    boolean usesBundle = seed % 2 == 0;
    NightRunner runner = new NightRunner(directory, usesBundle, "strict-serializable");
    NightOracle oracle = new NightOracle();
    long campaignSeed = 1_000_000 * seed;
    for (Night night : nights) {
      campaignSeed += 1_000;
      System.out.printf("seed %d, %s, in %s%n", seed, night, directory);
      checkNight(night, campaignSeed, runner, oracle);
    }
  }

  @Test
  void lostDeleteFailsAtReadCommittedUntilItIsFixed(@TempDir Path directory) throws Exception {
    NightRunner runner = new NightRunner(directory, true, "read-committed");
    NightOracle oracle = new NightOracle();
    for (Behavior behavior : List.of(Behavior.DROPPED_DELETES, Behavior.PLAIN)) {
      checkNight(new Night(List.of(behavior), "any", Ending.DRAINED, false), 1, runner, oracle);
    }
  }

  private static void checkNight(Night night, long seed, NightRunner runner, NightOracle oracle)
      throws Exception {
    Map<String, String> groupEdits = oracle.planEdits(night);
    for (int fuzzSeconds : List.of(5, 20, 80)) {
      Result result = runner.runNight(night, seed, fuzzSeconds, groupEdits);
      System.out.print(result.stdout());
      if (night.ending() == Ending.KILLED && result.exitCode() > 3) {
        oracle.recordNightWithoutVerdict(night);
        return;
      }
      JsonNode report = runner.readReport();
      if (!NightOracle.isStarved(night, result.exitCode(), report)) {
        oracle.checkNight(night, result.exitCode(), report);
        return;
      }
      oracle.recordNightWithoutVerdict(night);
    }
    throw new AssertionError("too few statements in every attempt at " + night);
  }
}
