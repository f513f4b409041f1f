package isofarm.cli.verdict;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.cli.verdict.Night.Ending;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random sequences of nights on correct and broken builds. {@code -Disofarm.nightSeed} is the first
 * seed, {@code -Disofarm.nightSequences} the number of seeds, and {@code -Disofarm.nights} the
 * length of each sequence. The test's output has each night's report.
 */
class NightSequenceIT {
  private static final int SEQUENCE_COUNT = Integer.getInteger("isofarm.nightSequences", 2);
  private static final int NIGHT_COUNT = Integer.getInteger("isofarm.nights", 4);

  static LongStream listSeeds() {
    Long firstSeed = Long.getLong("isofarm.nightSeed");
    // The first two have every ending, every status, muting and an unusable build, and their bugs
    // leave few pending findings to retest.
    LongStream seeds =
        firstSeed == null
            ? LongStream.concat(LongStream.of(19_668, 216_335), LongStream.range(1, SEQUENCE_COUNT))
            : LongStream.range(firstSeed, firstSeed + SEQUENCE_COUNT);
    return seeds.limit(SEQUENCE_COUNT);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void brokenBuildNeverPassesAndCorrectBuildNeverFails(
      long seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    boolean usesBundle = seed % 2 == 0;
    NightRunner runner = new NightRunner(directory, usesBundle, "strict-serializable");
    NightOracle oracle = new NightOracle(usesBundle);
    long campaignSeed = 1_000_000 * seed;
    for (Night night : Night.drawSequence(seed, NIGHT_COUNT)) {
      campaignSeed += 1_000;
      System.out.printf("seed %d, %s, in %s%n", seed, night, directory);
      checkNight(night, campaignSeed, runner, oracle);
    }
  }

  @Test
  void lostDeleteFailsAtReadCommittedUntilItIsFixed(@TempDir Path directory) throws Exception {
    NightRunner runner = new NightRunner(directory, true, "read-committed");
    NightOracle oracle = new NightOracle(true);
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
