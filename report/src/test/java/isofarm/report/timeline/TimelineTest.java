package isofarm.report.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Proof;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.report.Cases;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private final List<Step> steps = new ArrayList<>();

  private void addActions(Action... actions) {
    List.of(actions).forEach(action -> steps.add(new Step(0, action, Reply.OK, 0)));
  }

  private void addTransaction(int session, int node, String operation) {
    steps.add(new Step(session, new Action.Connect(node), Reply.OK, 0));
    steps.addAll(
        Cases.parseSteps(
            "%d BEGIN serializable\n%<d %s\n%1$d COMMIT".formatted(session, operation)));
  }

  private Timeline layOutSteps() {
    return Timeline.layOutSchedule(
        new Counterexample(
            steps,
            Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE).anomalies().get(0)));
  }

  @Test
  void columnNamesTheRoleAtTheSessionsFirstRequest() {
    addActions(new Action.AwaitLeader(1, 100));
    addTransaction(1, 1, "PUT x 1");
    addActions(new Action.Kill(1));
    addTransaction(2, 2, "GET y -> nil");
    addActions(new Action.AwaitLeader(2, 100), new Action.Start(1));
    addTransaction(3, 2, "GET y -> nil");
    addTransaction(4, 1, "GET x -> nil");

    assertThat(IntStream.rangeClosed(1, 4).mapToObj(layOutSteps()::formatColumnName))
        .containsExactly(
            "Session 1, node 1 (the leader)",
            "Session 2, node 2",
            "Session 3, node 2 (the leader)",
            "Session 4, node 1 (a follower)");
  }

  @Test
  void shortCaseWithManySessionsShowsEveryStepAndMarksItsFaults() {
    addTransaction(1, 1, "PUT x 1");
    IntStream.rangeClosed(2, 5).forEach(session -> addTransaction(session, 2, "PUT y " + session));
    addActions(new Action.Kill(1), new Action.Start(1), new Action.AwaitRecovery(1, 100));
    addTransaction(6, 1, "GET x -> nil");

    List<Timeline.Event> events = layOutSteps().listEvents();

    assertThat(events.stream().map(Timeline.Event::stepNumber))
        .isEqualTo(IntStream.rangeClosed(1, steps.size()).boxed().toList());
    assertThat(events)
        .filteredOn(event -> event.kind() == Timeline.Kind.FAULT)
        .extracting(layOutSteps()::describeEvent)
        .containsExactly("!! kill node 1");
  }

  @Test
  void longCaseShowsTheFewOtherCommitsOfACitedKey() {
    addTransaction(1, 1, "PUT x 0");
    IntStream.range(0, 20).forEach(index -> addTransaction(10 + index, 1, "PUT y " + index));
    addTransaction(2, 1, "PUT x 1");
    addTransaction(3, 1, "GET x -> nil");

    assertThat(layOutSteps().listEvents())
        .extracting(Timeline.Event::request)
        .contains("PUT x 0", "PUT x 1")
        .doesNotContain("PUT y 10");
  }

  @Test
  void longCaseFoldsASessionThatOnlyConnects() {
    IntStream.range(0, 20).forEach(index -> addTransaction(10 + index, 1, "PUT y " + index));
    addTransaction(1, 1, "PUT x 1");
    steps.add(new Step(3, new Action.Connect(2), Reply.OK, 0));
    addTransaction(2, 1, "GET x -> nil");

    assertThat(layOutSteps().sessions()).containsExactly(1, 2);
  }

  @Test
  void versionOrderOfAnEdgeIsExplainedAndItsStepsAreMarked() {
    addTransaction(1, 1, "PUT x 1");
    addTransaction(1, 1, "PUT x 2");
    addTransaction(1, 1, "GET x -> 1");
    Timeline timeline = layOutSteps();

    List<String> sentences = Explanation.explainProof(timeline).sentences();

    assertThat(sentences).hasSize(4);
    assertThat(sentences.get(2)).startsWith("In version order 1, T1 wrote x");
    assertThat(listCitedRequests(timeline, 2)).containsExactly("PUT x 1", "PUT x 2");
    assertThat(sentences.get(3)).startsWith("For version order 1, T1 precedes T2");
    assertThat(listCitedRequests(timeline, 3)).containsExactly("COMMIT", "BEGIN");
  }

  @Test
  void otherOutcomeOfAnUnknownCommitIsExplainedAfterTheCycle() {
    Counterexample plain = Cases.createCase("a", Cases.WRITE_SKEW).counterexample();
    Anomaly anomaly = (Anomaly) plain.failure();
    Proof proof = anomaly.proof().withAbortCases(List.of(new AbortCase(1, anomaly)));
    Timeline timeline =
        Timeline.layOutSchedule(new Counterexample(plain.steps(), anomaly.withProof(proof)));

    List<String> sentences = Explanation.explainProof(timeline).sentences();

    assertThat(sentences)
        .hasSize(3)
        .startsWith(
            Explanation.explainProof(Timeline.layOutSchedule(plain))
                .sentences()
                .toArray(String[]::new));
    assertThat(sentences.get(2)).startsWith("This assumes that T2 committed");
    assertThat(listCitedRequests(timeline, 2)).hasSize(4);
  }

  private static List<String> listCitedRequests(Timeline timeline, int sentenceIndex) {
    return timeline.listEvents().stream()
        .filter(event -> event.sentenceIndexes().contains(sentenceIndex))
        .map(Timeline.Event::request)
        .toList();
  }
}
