package isofarm.worker.triage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.search.Sighting;
import isofarm.shrinker.ReducedFinding;
import isofarm.worker.outbox.RunPrefix;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReductionsTest {
  private static final Campaign CAMPAIGN =
      Campaign.forTarget(
          "test",
          TargetSpec.forCommand(List.of("server")),
          IsolationLevel.SERIALIZABLE,
          ConsistencyModel.SERIALIZABLE);

  private final SharedReductions reductions = new SharedReductions();
  private final QueuedSighting queued = createSighting(1, new Action.Seed(1), new Action.Kill(1));
  private final ReducedFinding reduced =
      new ReducedFinding(queued.getHistory(), new Cause("crash", "", "", ""));
  private final List<Optional<ReducedFinding>> jobResults = new ArrayList<>();

  @Test
  void jobTakesTheReductionOfTriage() throws Exception {
    reductions.addReduction(queued, reduced);

    assertThat(reductions.reduceOnce(createFinding(queued), Optional::empty)).contains(reduced);
  }

  @Test
  void triageGetsTheResultOfARunningJobAtItsEnd() throws Exception {
    reductions.reduceOnce(
        createFinding(queued),
        () -> {
          assertThat(reductions.followJob(queued, jobResults::add)).isTrue();
          assertThat(jobResults).isEmpty();
          return Optional.of(reduced);
        });

    assertThat(jobResults).containsExactly(Optional.of(reduced));
  }

  @Test
  void interruptedJobReturnsTheSightingToTriage() {
    assertThatThrownBy(
            () ->
                reductions.reduceOnce(
                    createFinding(queued),
                    () -> {
                      reductions.followJob(queued, jobResults::add);
                      throw new InterruptedException();
                    }))
        .isInstanceOf(InterruptedException.class);

    assertThat(jobResults).containsExactly(Optional.empty());
    assertThat(reductions.followJob(queued, jobResults::add)).isFalse();
  }

  @Test
  void sightingOfAnotherRunIsReducedAgain() throws Exception {
    reductions.addReduction(queued, reduced);
    QueuedSighting other = createSighting(2, new Action.Seed(1), new Action.Kill(1));

    assertThat(reductions.reduceOnce(createFinding(other), Optional::empty)).isEmpty();
  }

  @Test
  void nativeSightingIsReducedAgain() throws Exception {
    QueuedSighting unseeded = createSighting(1, new Action.Kill(1));
    reductions.addReduction(unseeded, reduced);

    assertThat(reductions.reduceOnce(createFinding(unseeded), Optional::empty)).isEmpty();
  }

  private static Finding createFinding(QueuedSighting sighting) {
    return new Finding(sighting.run.origin(), sighting.getHistory());
  }

  private static QueuedSighting createSighting(long seed, Action... actions) {
    List<Step> steps = Stream.of(actions).map(each -> new Step(0, each, Reply.OK, 0)).toList();
    return new QueuedSighting(
        new RunPrefix(
            RunOrigin.forCampaign(CAMPAIGN, seed, null, ""), steps, "", "", Instant.EPOCH),
        new Sighting(
            new TargetFailure.Hang("no reply"),
            new Fingerprint("hang", List.of(), 1),
            steps.size()),
        0);
  }
}
