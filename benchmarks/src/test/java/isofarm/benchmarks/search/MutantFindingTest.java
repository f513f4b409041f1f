package isofarm.benchmarks.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.benchmarks.search.mutant.Fault;
import isofarm.benchmarks.search.mutant.MutantDriver;
import isofarm.benchmarks.search.mutant.Trigger;
import isofarm.checker.exact.ExactCheck;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.shrinker.MinimalCase;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.ReplyConsumer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the findings of unusual rounds through verification and reduction. */
class MutantFindingTest {
  @TempDir Path workDirectory;

  private static Subject getMutant(String name) {
    return MutantSubjects.listMutants(Trigger.listTriggers()).stream()
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static RunResult runSeed(
      Instance instance, Campaign campaign, long seed, String variant, RunListener listener)
      throws InterruptedException {
    RunParameters parameters =
        new SearchGuide(campaign).chooseParameters(seed).withLength(8_000, Duration.ofHours(1));
    return SeedRunner.runSeed(
        instance,
        Duration.ZERO,
        campaign,
        seed,
        Variant.parseVariant(variant).configureRun(parameters),
        listener);
  }

  /** Returns the first finding whose anomaly matches {@code namePattern}. */
  private static Counterexample findCounterexample(
      Subject mutant, String variant, String namePattern) throws InterruptedException {
    List<Counterexample> findings = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
            sightings.stream()
                .filter(each -> each.failure().anomaly().matches(namePattern))
                .limit(1)
                .forEach(each -> findings.add(each.cutCounterexample(steps)));
          }

          @Override
          public boolean acceptProgress(RunStatistics statistics) {
            return findings.isEmpty();
          }
        };
    for (long seed = 1; seed <= 40 && findings.isEmpty(); seed++) {
      runSeed(mutant.factory().startInstance(), mutant.campaign(), seed, variant, listener);
    }
    Counterexample finding = findings.get(0);
    assertThat(
            ProofVerifier.verifyProof(
                finding.steps(), mutant.campaign().model(), (Anomaly) finding.failure()))
        .isEmpty();
    return finding;
  }

  private static Shrinker createShrinker(LocalTarget target, Subject mutant)
      throws InterruptedException {
    return target.createShrinker(
        RunOrigin.forCampaign(mutant.campaign(), 1, Json.MAPPER.createObjectNode(), mutant.name()),
        ShrinkListener.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "commit-misses-write/open>128, portfolio/build-up=6:0:0:0:0:0:0:1, 420",
    "commit-misses-write/inserts-meanwhile>512, portfolio/build-up=6:1:0:0:0:0:0:0, 620"
  })
  void firstReductionKeepsOnlyTheNecessaryVolume(String name, String variant, int stepLimit)
      throws Exception {
    Subject mutant = getMutant(name);
    Counterexample finding = findCounterexample(mutant, variant, "lost-update");

    try (LocalTarget target = new LocalTarget(mutant.openTarget(workDirectory), 1, 0)) {
      assertThat(
              createShrinker(target, mutant)
                  .reduceFinding(finding, 0)
                  .orElseThrow()
                  .counterexample()
                  .steps())
          .hasSizeBetween(128, stepLimit);
    }
  }

  @Test
  void findingOfTheExactCheckBecomesAShortCase() throws Exception {
    Subject mutant = getMutant("commit-misses-write/appended-after-PUT");
    Counterexample finding =
        findCounterexample(mutant, "portfolio/mixed-writes=0:1", ExactCheck.NAME);

    try (LocalTarget target = new LocalTarget(mutant.openTarget(workDirectory), 1, 0)) {
      MinimalCase minimal =
          createShrinker(target, mutant).shrinkFinding(finding, null).orElseThrow();
      Counterexample shrunk = minimal.schedule().counterexample();
      assertThat(shrunk.countOperations()).isLessThanOrEqualTo(8);
    }
  }

  @Test
  void findingBetweenTwoClearingsVerifiesOnItsPrefix() throws Exception {
    Counterexample finding =
        findCounterexample(
            getMutant("commit-misses-write/store-emptied"),
            "portfolio/clearing=0:1",
            "lost-update");

    assertThat(finding.failure().proof().listEvidence())
        .anyMatch(each -> each.verb().isRead() && each.value() == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void disconnectsFurtherWaitersOnlyIfTheTargetCancelsThem(boolean cancels) throws Exception {
    Driver mutant = new MutantDriver(Fault.IGNORES_SHARED_LOCK, Trigger.NEVER);
    Set<Integer> abandoned = new HashSet<>();
    InvocationHandler closesLate =
        (proxy, method, arguments) -> {
          if (method.getName().equals("closeSession")
              && mutant.probeWaits().isWaiting((int) arguments[0])) {
            abandoned.add((int) arguments[0]);
            return null;
          } else if (!method.getName().equals("pollReplies")) {
            return method.invoke(mutant, arguments);
          }
          Map<Integer, Reply> replies = new LinkedHashMap<>();
          while (mutant.pollReplies(0, replies::put)) {
            for (int session : abandoned) {
              if (replies.remove(session) != null) {
                mutant.closeSession(session);
              }
            }
          }
          replies.forEach(((ReplyConsumer) arguments[1])::acceptReply);
          return !replies.isEmpty();
        };
    Driver driver =
        cancels
            ? mutant
            : (Driver)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Driver.class}, closesLate);

    RunResult result =
        runSeed(
            new Instance(driver),
            getMutant("ignores-shared-lock/always").campaign(),
            1,
            "portfolio",
            RunListener.NONE);

    long cancelledCount =
        result.steps().stream().filter(step -> step.reply().equals(Reply.CLOSED)).count();
    assertThat(cancelledCount).isBetween(cancels ? 5L : 1L, cancels ? 200L : 1L);
    assertThat(result.sightingCount()).isZero();
  }
}
