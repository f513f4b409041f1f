package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.phenomenon.PhenomenonDetector;
import isofarm.shrinker.phenomenon.PhenomenonDetector.SnapshotTime;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A BEGIN that races a COMMIT may take its snapshot before or after that commit. */
class RacedSnapshotTest {
  private static final Request BEGIN = new Request(Verb.BEGIN, "serializable", "");

  @ParameterizedTest
  @CsvSource({
    "READ_AFTER_SNAPSHOT, true, true, true, false",
    "READ_AFTER_SNAPSHOT, true, false, true, false",
    "READ_AFTER_SNAPSHOT, false, false, true, true",
    "CONCURRENT_WRITES, true, true, true, false",
    "CONCURRENT_WRITES, true, false, true, false",
    "CONCURRENT_WRITES, true, false, false, true",
    "CONCURRENT_WRITES, false, false, true, true"
  })
  void commitFollowsARacingSnapshotOnlyIfAReadMissesIt(
      Phenomenon phenomenon,
      boolean isRaced,
      boolean isCommitSentFirst,
      boolean readsWrite,
      boolean expected) {
    List<Step> steps = new ArrayList<>();
    steps.add(new Step(1, BEGIN, Reply.OK, 0));
    steps.add(new Step(1, new Request(Verb.PUT, "x", "1"), Reply.OK, 0));
    int delay = isRaced ? 1 : 0;
    steps.add(
        isCommitSentFirst
            ? new Step(1, Request.COMMIT, Reply.OK, delay, isRaced, null)
            : new Step(2, BEGIN, Reply.OK, delay, isRaced, null));
    steps.add(
        isCommitSentFirst
            ? new Step(2, BEGIN, Reply.OK, 0)
            : new Step(1, Request.COMMIT, Reply.OK, 0));
    Reply value = readsWrite ? new Reply.Value("1") : Reply.NIL;
    steps.add(new Step(2, new Request(Verb.GET, "x", ""), value, 0));
    steps.add(new Step(2, new Request(Verb.PUT, "x", "2"), Reply.OK, 0));
    steps.add(new Step(2, Request.COMMIT, Reply.OK, 0));

    assertThat(
            new PhenomenonDetector(SnapshotTime.BEGIN)
                .findOccurrence(phenomenon, new Trace(Schedule.fromSteps(steps)))
                .isPresent())
        .isEqualTo(expected);
  }
}
