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

/**
 * A correct engine ignores a statement that writes nothing when it validates a commit. If that were
 * a phenomenon, the classifier would simplify a finding to it, and name that statement as the
 * cause.
 */
class IneffectiveWriteTest {
  @ParameterizedTest
  @CsvSource({
    "PUT y 1, true",
    "SAVEPOINT s; PUT y 1, true",
    "PUTIF y 1 2, false",
    "SAVEPOINT s, false",
    "SAVEPOINT s; PUT y 1; ROLLBACKTO s, false",
    "DELETERANGE y z, false"
  })
  void readerIsAWriterOnlyIfAWriteTakesEffect(String statements, boolean expected) {
    List<Step> steps = new ArrayList<>(parseSteps(1, "BEGIN serializable; GET x; " + statements));
    steps.addAll(parseSteps(2, "BEGIN serializable; PUT x 1; COMMIT"));
    steps.addAll(parseSteps(1, "COMMIT"));

    assertThat(hasPhenomenon(Phenomenon.UNVALIDATED_READ_OF_WRITER, steps)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "DELETERANGE x y, UNVALIDATED_READ_OF_WRITER, false",
    "DELETERANGE x y, CONCURRENT_WRITES, false",
    "DELETERANGE x y, CONCURRENT_WRITES, true",
    "DELETE x, UNBLOCKED_OVERWRITE, false",
    "DELETE x, CONCURRENT_WRITES, false",
    "DELETE x, CONCURRENT_WRITES, true"
  })
  void deleteWritesOnlyKeysThatMayHaveARow(String delete, Phenomenon phenomenon, boolean hasRow) {
    List<Step> steps = new ArrayList<>();
    if (hasRow) {
      steps.addAll(parseSteps(3, "BEGIN serializable; PUT x 0; COMMIT"));
    }
    steps.addAll(parseSteps(1, "BEGIN serializable; GET x; PUT x 1"));
    steps.addAll(parseSteps(2, "BEGIN serializable; " + delete + "; COMMIT"));
    steps.addAll(parseSteps(1, "COMMIT"));

    assertThat(hasPhenomenon(phenomenon, steps)).isEqualTo(hasRow);
  }

  private static boolean hasPhenomenon(Phenomenon phenomenon, List<Step> steps) {
    return new PhenomenonDetector(SnapshotTime.BEGIN)
        .findOccurrence(phenomenon, new Trace(Schedule.fromSteps(steps)))
        .isPresent();
  }

  /** Each GET returns nil, and no PUTIF matches. */
  private static List<Step> parseSteps(int session, String statements) {
    List<Step> steps = new ArrayList<>();
    for (String statement : statements.split("; ", -1)) {
      Request request = Request.parseWords(List.of(statement.split(" ", -1)), 0);
      Reply reply =
          request.verb() == Verb.GET
              ? Reply.NIL
              : request.verb() == Verb.PUTIF ? Reply.MISMATCHED : Reply.OK;
      steps.add(new Step(session, request, reply, 0));
    }
    return steps;
  }
}
