package isofarm.shrinker.cause;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.phenomenon.PhenomenonDetector;
import isofarm.shrinker.phenomenon.PhenomenonDetector.SnapshotTime;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import isofarm.shrinker.trial.Oracle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds which phenomena one build shows on plain schedules. These are part of its design, whereas a
 * phenomenon that it usually prevents marks a bug.
 *
 * @param classified the schedule whose sandbox seed the probes get, so that they share its snapshot
 * @param resultsByProbe shared by all jobs of the build
 */
record BuildProbes(
    SearchContext context, Schedule classified, Map<String, Boolean> resultsByProbe) {

  /** Schedules in the notation of Berenson et al. (1995): {@code r1x} is "session 1 reads x". */
  private static final Map<Phenomenon, String> PLAIN_SCHEDULES =
      Map.of(
          Phenomenon.UNBLOCKED_OVERWRITE,
          "w1x w2x c1 c2",
          Phenomenon.UNBLOCKED_READ,
          "r1y w2x r1x c2 c1",
          Phenomenon.UNBLOCKED_WRITE,
          "r1x w2x c1 c2",
          Phenomenon.CONCURRENT_WRITES,
          "r1y r2z w1x c1 w2x c2",
          Phenomenon.READ_AFTER_SNAPSHOT,
          "r1y r2z w1x c1 r2x c2",
          Phenomenon.UNVALIDATED_READ_OF_WRITER,
          "r1x w2x c2 w1y c1",
          Phenomenon.UNVALIDATED_READ,
          "r1x w2x c2 c1");

  /** Every other run lacks x, since absent keys often take another path. */
  private static final List<String> PRELOADS = List.of("w9y w9z c9 ", "w9x w9y w9z c9 ");

  private static final Map<Character, Verb> VERBS =
      Map.of('r', Verb.GET, 'w', Verb.PUT, 'c', Verb.COMMIT);

  /** One wrong result on one of 1,000 workers would add groups. */
  private static final SequentialTest PROBE_TEST = new SequentialTest(0.5, 0.9, 0.01, 1e-5);

  /** Returns whether plain transactions show {@code phenomenon}. */
  boolean isUsual(Phenomenon phenomenon) throws InterruptedException {
    String notation = PLAIN_SCHEDULES.get(phenomenon);
    return notation != null && runProbe(phenomenon, notation);
  }

  /** Returns the time from which on a commit is invisible to a transaction or conflicts with it. */
  SnapshotTime findSnapshotTime() throws InterruptedException {
    if (runProbe(Phenomenon.SNAPSHOT_READ, "b1 w2x c2 r1x c1")
        || !runProbe(Phenomenon.CONCURRENT_WRITES, "b1 w2x c2 w1x c1")) {
      return SnapshotTime.BEGIN;
    }
    return runProbe(Phenomenon.READ_AFTER_SNAPSHOT, "w1x w1y w2x c1 r2y c2")
        ? SnapshotTime.FIRST_REPLY
        : SnapshotTime.FIRST_REQUEST;
  }

  /** Returns whether write skews of two and of three transactions commit. */
  boolean ignoresAntiDependencies() throws InterruptedException {
    return runProbe(Phenomenon.CYCLE, "r1x r2y w1y c1 w2x c2")
        && runProbe(Phenomenon.CYCLE, "r1x r2y r3z w1y c1 w2z c2 w3x c3");
  }

  /** Returns whether two concurrent transactions read and overwrite one key, and both commit. */
  boolean losesUpdates() throws InterruptedException {
    return runProbe(Phenomenon.CONCURRENT_WRITES, "r1x r2x w1x c1 w2x c2");
  }

  private boolean runProbe(Phenomenon phenomenon, String notation) throws InterruptedException {
    Boolean isUsual = resultsByProbe.get(phenomenon + notation);
    if (isUsual == null) {
      Oracle oracle = new PhenomenonDetector(SnapshotTime.BEGIN).createOracle(phenomenon);
      int hitCount = 0;
      int runCount = 0;
      while (PROBE_TEST.decide(hitCount, runCount - hitCount) == Decision.UNDECIDED) {
        // No decision is possible before the last run of this batch.
        int missCount = runCount - hitCount;
        int batchSize =
            Math.min(
                PROBE_TEST.countHitsToHigh(hitCount, missCount),
                PROBE_TEST.countMissesToLow(hitCount, missCount));
        List<Schedule> schedules =
            IntStream.range(runCount, runCount + batchSize)
                .mapToObj(index -> createProbe(notation, index))
                .toList();
        List<Replay> replays = context.evaluator().runReplays(schedules, ReplayMode.ACCELERATED);
        for (int index = 0; index < batchSize; index++) {
          hitCount += oracle.countMatches(schedules.get(index), replays.get(index));
        }
        runCount += batchSize;
      }
      isUsual = PROBE_TEST.decide(hitCount, runCount - hitCount) == Decision.HIGH;
      resultsByProbe.put(phenomenon + notation, isUsual);
    }
    return isUsual;
  }

  /** Each run has other keys, so that a bug which depends on keys does not look usual. */
  private Schedule createProbe(String notation, int runIndex) {
    String preload = PRELOADS.get(runIndex % PRELOADS.size());
    return Insertions.insertSeedOf(
        Schedule.fromSteps(parseNotation(preload + notation, context.begin(), runIndex)),
        classified);
  }

  /** Returns the steps of {@code notation}, with {@code keySuffix} after each key. */
  static List<Step> parseNotation(String notation, Request begin, int keySuffix) {
    List<Step> steps = new ArrayList<>();
    Set<Integer> sessions = new HashSet<>();
    for (String word : notation.split(" ", -1)) {
      int session = word.charAt(1) - '0';
      if (sessions.add(session)) {
        steps.add(new Step(session, begin, Reply.OK, 0));
      }
      Verb verb = VERBS.get(word.charAt(0));
      if (verb == null) {
        continue; // A "b" only begins.
      }
      String key = verb.isOperation() ? word.substring(2) + keySuffix : "";
      String value = verb.isWrite() ? Integer.toString(steps.size()) : "";
      steps.add(new Step(session, new Request(verb, key, value), Reply.OK, 0));
    }
    return steps;
  }
}
