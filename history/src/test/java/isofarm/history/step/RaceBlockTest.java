package isofarm.history.step;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RaceBlockTest {
  private static final Step SCAN =
      new Step(1, new Request(Verb.SCAN, "a", "d"), new Reply.Rows(List.of("a", "1")), 0);
  private static final Step PUT = new Step(2, new Request(Verb.PUT, "b", "2"), Reply.OK, 0);
  private static final Step COMMIT = new Step(2, Request.COMMIT, Reply.OK, 0);
  private static final RaceBlock BLOCK =
      new RaceBlock(
          RaceBlock.markRace(List.of(SCAN, PUT, COMMIT), 0, 3), new Action.Repeat(3, 1, 0));

  @Test
  void laterRepetitionsHaveTheirOwnKeysInRequestsAndReplies() {
    List<Step> steps = BLOCK.expandSteps();

    assertThat(steps).hasSize(9).startsWith(BLOCK.steps().get(0));
    assertThat(steps.get(6).request()).isEqualTo(new Request(Verb.SCAN, "_2_a", "_2_d"));
    assertThat(steps.get(6).reply()).isEqualTo(new Reply.Rows(List.of("_2_a", "1")));
    assertThat(steps.get(6).raced()).isTrue();
  }

  @Test
  void serialOrdersPutTheOuterStatementAtEachPosition() {
    assertThat(BLOCK.listSerialOrders())
        .containsExactly(
            List.of(SCAN, PUT, COMMIT), List.of(PUT, SCAN, COMMIT), List.of(PUT, COMMIT, SCAN));
  }

  @Test
  void narrowedRaceKeepsItsOuterStatement() {
    assertThat(BLOCK.moveRace(1, 3).listRacingSteps())
        .extracting(Step::action)
        .containsExactly(SCAN.action(), COMMIT.action());
  }
}
