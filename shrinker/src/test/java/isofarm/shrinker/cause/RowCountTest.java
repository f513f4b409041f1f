package isofarm.shrinker.cause;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.phenomenon.PhenomenonDetector;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCountTest {
  private final PhenomenonDetector detector =
      new PhenomenonDetector(PhenomenonDetector.SnapshotTime.BEGIN);

  @Test
  void deleteOfNoRowConflictsWithNoWrite() {
    Trace counted = createTrace("w1x w2x c2 c1", 1, Reply.UNCHANGED);
    Trace uncounted = createTrace("w1x w2x c2 c1", 1, Reply.OK);

    assertThat(detector.findOccurrence(Phenomenon.UNBLOCKED_OVERWRITE, counted)).isEmpty();
    assertThat(detector.findOccurrence(Phenomenon.UNBLOCKED_OVERWRITE, uncounted)).isPresent();
  }

  @Test
  void insertAfterADeletedRowIsTriedAsAWriteSkew() {
    Trace trace = createTrace("r1x w2x c2 w1x c1", 3, Reply.ROW_DELETED);
    Occurrence writes = detector.findOccurrence(Phenomenon.CONCURRENT_WRITES, trace).orElseThrow();

    ScheduleRewrites.ScheduleRewrite rewrite =
        ScheduleRewrites.findRewrite(Phenomenon.CONCURRENT_WRITES, writes).orElseThrow();

    Trace rewritten = answerReads(rewrite.schedule().getSteps());
    assertThat(rewrite.phenomenon()).isEqualTo(Phenomenon.CYCLE);
    assertThat(detector.findOccurrence(Phenomenon.CYCLE, rewritten)).isPresent();
    assertThat(detector.findOccurrence(Phenomenon.CONCURRENT_WRITES, rewritten)).isEmpty();
  }

  /** Returns the steps of {@code notation}, with a DELETE of its key at {@code deleteIndex}. */
  private static Trace createTrace(String notation, int deleteIndex, Reply reply) {
    List<Step> steps =
        new ArrayList<>(
            BuildProbes.parseNotation(notation, new Request(Verb.BEGIN, "serializable", ""), 0));
    Request delete = new Request(Verb.DELETE, "x0", "");
    steps.set(deleteIndex, new Step(steps.get(deleteIndex).session(), delete, reply, 0));
    return answerReads(steps);
  }

  private static Trace answerReads(List<Step> steps) {
    return new Trace(
        Schedule.fromSteps(
            steps.stream()
                .map(
                    step ->
                        step.hasVerb(Verb.GET)
                            ? new Step(step.session(), step.action(), Reply.NIL, 0)
                            : step)
                .toList()));
  }
}
