package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.SourceFrame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SurveyTest {
  /** Each of {@code frames} is FUNCTION:LINE. The stack keeps the innermost {@code maxDepth}. */
  private static Survey.Point createPoint(
      int maxDepth, SiteKind kind, boolean isClient, String frames) {
    List<SourceFrame> stack =
        Stream.of(frames.split(" "))
            .limit(maxDepth)
            .map(frame -> frame.split(":"))
            .map(parts -> new SourceFrame(parts[0], "", Integer.parseInt(parts[1]), false))
            .toList();
    return new Survey.Point(new Hit(1, frames, kind, 1, isClient ? 1 : 2, isClient, 0), stack);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void windowIsNamedByItsInnermostCallAlsoIfStacksAreCut(int maxDepth) {
    Survey.Point first =
        createPoint(
            maxDepth, SiteKind.ATOMIC, true, "read:1 validate:2 commit:3 execute:4 serve:5 main:6");
    Survey.Point second =
        createPoint(maxDepth, SiteKind.ATOMIC, true, "install:7 commit:8 execute:4 serve:5 main:6");
    Survey survey = new Survey(List.of(first, second));

    Preempt after = survey.choosePoint(first.toPreempt(1, 0).withMove(Preempt.Move.AFTER_CALL, 0));
    Preempt before =
        survey.choosePoint(second.toPreempt(1, 0).withMove(Preempt.Move.BEFORE_CALL, 0));

    assertThat(Stream.of(after, before).map(PreemptionSteps::nameFunction))
        .containsExactly("commit", "commit");
  }

  @Test
  void windowExtendsToAPlainAccess() {
    Survey.Point access = createPoint(16, SiteKind.SHARED_ACCESS, true, "commit:2 serve:5");
    Survey.Point atomic = createPoint(16, SiteKind.ATOMIC, true, "install:7 commit:3 serve:5");

    Preempt moved =
        new Survey(List.of(access, atomic))
            .choosePoint(atomic.toPreempt(1, 0).withMove(Preempt.Move.BEFORE_CALL, 0));

    assertThat(PreemptionSteps.nameFunction(moved)).isEqualTo("commit");
  }

  @Test
  void windowExtendsFromAPlainAccessThatTheSurveyLacks() {
    List<SourceFrame> stack =
        createPoint(16, SiteKind.SHARED_ACCESS, true, "destroy:1 append:2 commit:3 serve:5")
            .stack();
    Preempt access = new Preempt(1, "shared_access:1", 1, false, stack);
    Survey survey =
        new Survey(
            List.of(
                createPoint(16, SiteKind.ATOMIC, true, "parse:1 serve:4"),
                createPoint(16, SiteKind.ATOMIC, true, "append:1 commit:3 serve:5")));

    Preempt moved = survey.choosePoint(access.withMove(Preempt.Move.BEFORE_CALL, 0));

    assertThat(moved.isMissed()).isFalse();
    assertThat(PreemptionSteps.nameFunction(moved)).isEqualTo("append");
  }

  @Test
  void statementBlocksInTheThreadThatExecutesIt() {
    Survey.Point lock = createPoint(16, SiteKind.ATOMIC, true, "commit:1");
    Hit inExecutor = new Hit(1, "commit:1", SiteKind.ATOMIC, 1, 7, true, 0);
    Survey survey =
        new Survey(
            List.of(
                createPoint(16, SiteKind.ATOMIC, true, "enqueue:1"),
                new Survey.Point(inExecutor, lock.stack()),
                createPoint(16, SiteKind.SYSTEM_CALL, true, "receive:2")));

    Preempt moved = survey.choosePoint(lock.toPreempt(1, 0).withMove(Preempt.Move.BLOCKING, 0));

    assertThat(PreemptionSteps.nameFunction(moved)).isEqualTo("commit");
  }

  @Test
  void rankOfAMoveOutOfACallSkipsPlainAccesses() {
    Survey.Point start = createPoint(16, SiteKind.ATOMIC, true, "validate:1 commit:2 serve:9");
    Survey survey =
        new Survey(
            List.of(
                start,
                createPoint(16, SiteKind.ATOMIC, true, "commit:3 serve:9"),
                createPoint(16, SiteKind.SHARED_ACCESS, true, "commit:4 serve:9"),
                createPoint(16, SiteKind.ATOMIC, true, "install:7 commit:5 serve:9")));

    Preempt moved = survey.choosePoint(start.toPreempt(1, 0).withMove(Preempt.Move.AFTER_CALL, 1));

    assertThat(moved.location()).isEqualTo("install:7 commit:5 serve:9");
    assertThat(PreemptionSteps.nameFunction(moved)).isEqualTo("commit");
  }

  @Test
  void pointOfAWorkerThreadMovesToTheEarlierPointsOfItsClient() {
    Survey.Point worker = createPoint(16, SiteKind.ATOMIC, false, "write:9");
    Survey survey =
        new Survey(
            List.of(
                createPoint(16, SiteKind.ATOMIC, true, "enqueue:1"),
                createPoint(16, SiteKind.SYSTEM_CALL, true, "await:2"),
                worker,
                createPoint(16, SiteKind.SYSTEM_CALL, true, "reply:3")));

    assertThat(
            Stream.of(1, 2, 3)
                .map(
                    rank ->
                        survey.choosePoint(
                            worker.toPreempt(1, 0).withMove(Preempt.Move.CLIENT, rank))))
        .extracting(moved -> moved.isMissed() ? "" : PreemptionSteps.nameFunction(moved))
        .containsExactly("await", "enqueue", "");
  }

  @ParameterizedTest
  @CsvSource({
    "db.Store.lambda$commit$2, db.Store.commit",
    "github.com/db/store.(*DB).commit.func1.2, store.(*DB).commit",
    "store::commit::{{closure}}, store::commit",
    "db-1.2-321697d9-0a1b-4c2d-8e3f-0123456789ab-libdb.so+0x57, db-1.2-libdb.so+0x57",
    "store.function1, store.function1"
  })
  void closureHasTheNameOfItsFunction(String function, String expectedName) {
    assertThat(PreemptionSteps.nameFrame(new SourceFrame(function, "", 1, false)))
        .isEqualTo(expectedName);
  }
}
