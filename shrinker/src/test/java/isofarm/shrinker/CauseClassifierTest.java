package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class CauseClassifierTest {
  private static final String GC_CASE =
      "1 GET x; 2 PUT x 1; 2 COMMIT; 3 MAINTAIN gc; 1 GET x; 1 COMMIT";

  @ParameterizedTest
  @CsvFileSource(resources = "/causes.txt", delimiter = '|')
  void casesOfOneBugShareKeyWithAndWithoutDrift(String bugNames, String expectedKey, String script)
      throws Exception {
    Counterexample reduced = createBuild(bugNames).recordFinding(script).counterexample();
    for (int seed = 0; seed < 10; seed++) {
      InMemoryBuild build = createBuild(bugNames).setSeed(seed).setDrift(seed == 0 ? 0 : 0.04);
      assertThat(classifyCase(reduced, build, build).key())
          .as("seed %d", seed)
          .isEqualTo(expectedKey);
    }
  }

  @Test
  void earlierPhenomenonOnAKeyThatTheProofDoesNotCiteIsNotTheSymptom() throws Exception {
    InMemoryBuild build = createBuild("LOST_UPDATE READ_SKEW");
    Finding finding =
        build.recordFinding(
            "3 GET z; 4 PUT y 1; 4 COMMIT; 3 GET y; 3 COMMIT;" + Scripts.LOST_UPDATE);

    assertThat(classifyCase(finding.counterexample(), build, build).key())
        .startsWith("lost-update");
  }

  /** Otherwise a muting of the corrupt reads would cover a lost update, also after its return. */
  @Test
  void corruptReadOfEveryCommittedValueDoesNotExplainALostUpdate() throws Exception {
    InMemoryBuild build = createBuild("LOST_UPDATE");

    assertThat(
            classifyCase(
                    build.recordFinding(Scripts.LOST_UPDATE).counterexample(),
                    build,
                    build.withCorruptReads())
                .key())
        .startsWith("lost-update");
  }

  @Test
  void titleOfACaseNamesTheAnomalyThatItProves() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.EMPTY_RANGE_UNLOCKED);
    Finding finding = build.recordFinding("1 SCAN a c; 2 PUT b 1; 2 COMMIT; 1 SCAN a c; 1 COMMIT");

    assertThat(Shrunk.shrinkFinding(finding, build).minimal().cause().title())
        .isEqualTo("missed read lock, proved as phantom; needs a scan");
  }

  @Test
  void raceHasOneKeyWhicheverStatementWasSuspended() throws Exception {
    Cause cause = classifyRace("1 SCAN a b; 2 PUT a 1");

    assertThat(cause.title()).isEqualTo("crash; needs a race of read and write");
    assertThat(cause.key())
        .isEqualTo(classifyRace("1 PUT a 1; 2 GET a").key())
        .isNotEqualTo(classifyRace("1 SCAN a b; 2 COMMIT").key());
  }

  @Test
  void variantNamesAReplacedReadOnlyIfItWasIncorrect() throws Exception {
    InMemoryBuild build = createBuild("READ_SKEW LOCKING_READ_LATEST");
    Finding witness = build.recordFinding("1 SCAN a z; 2 PUT x 1; 2 COMMIT; 1 GET x; 1 COMMIT");
    Finding incorrect =
        build.recordFinding("1 GET x; 2 PUT x 1; 2 COMMIT; 1 GETFORUPDATE x; 1 COMMIT");
    assertThat(classifyCase(witness.counterexample(), build, build).variant())
        .isEqualTo("read-after-snapshot/scan");
    assertThat(classifyCase(incorrect.counterexample(), build, build).variant())
        .endsWith("/replaced-getforupdate");
  }

  private static Cause classifyRace(String statements) throws InterruptedException {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    List<Step> steps = Scripts.parseScript("1 BEGIN; 2 BEGIN; " + statements, build.getIsolation());
    RaceBlock block = new RaceBlock(RaceBlock.markRace(steps, 2, 4), new Action.Repeat(20, 1, 0));
    return classifyCase(
        new Counterexample(block.toSchedule(), new TargetFailure.Crash("the target exited")),
        build,
        build);
  }

  @Test
  void bugOfLockWaitsDoesNotSlipToABugOfAbsentKeys() throws Exception {
    InMemoryBuild waitBug = InMemoryBuild.withBugs(Bug.GROUP_GRANT_OVERRUN);
    InMemoryBuild plainBug =
        InMemoryBuild.withBugs(Bug.GROUP_GRANT_OVERRUN, Bug.EARLY_LOCK_RELEASE);
    // The plain bug is off in a schedule that starts with a committed write, as the probes do.
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              boolean isPreloaded =
                  schedule.stream()
                      .takeWhile(step -> step.session() == schedule.get(0).session())
                      .anyMatch(step -> step.hasVerb(Verb.COMMIT));
              return (isPreloaded ? waitBug : plainBug).replaySchedule(schedule, mode).join();
            });
    String script =
        "4 PUT x 0,; 4 COMMIT; 1 APPEND x 1,; 2 GET x; 3 APPEND x 2,; 1 COMMIT; 3 COMMIT; 2 GET x;"
            + " 2 COMMIT";

    assertThat(
            classifyCase(waitBug.recordFinding(script).counterexample(), waitBug, replayer).key())
        .isEqualTo("missed-conflict+lock-wait");
  }

  @Test
  void titleNamesTaskAndItsPosition() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.GC_IGNORES_READERS);
    assertThat(classifyCase(build.recordFinding(GC_CASE).counterexample(), build, build).title())
        .isEqualTo("read skew; needs the task gc between the commit and the read");
  }

  @Test
  void timerSharesKeyWithMaintainStep() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.GC_IGNORES_READERS);
    Step sleep = new Step(0, new Action.Sleep(100), Reply.OK, 0);
    Step timerTask = new Step(99, new Request(Verb.MAINTAIN, "gc", ""), Reply.OK, 0);
    Replayer withTimer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              List<Step> steps =
                  schedule.stream().map(step -> step.isRequest() ? step : timerTask).toList();
              Replay replay = build.replaySchedule(steps, mode).join();
              return replay.withSteps(
                  replay.steps().stream()
                      .map(step -> step.equals(timerTask) ? sleep : step)
                      .toList());
            });
    Counterexample explicit = build.recordFinding(GC_CASE).counterexample();
    List<Step> timed =
        explicit.steps().stream().map(step -> step.hasVerb(Verb.MAINTAIN) ? sleep : step).toList();

    assertThat(classifyCase(new Counterexample(timed, explicit.failure()), build, withTimer).key())
        .isEqualTo("wrong-version+task:gc");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "APPEND"})
  void stepsThatOnlyProduceAParticularValueDoNotSeparateGroups(String verb) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Request collision = new Request(Verb.valueOf(verb), "x", "70,");
    Replayer onCollision =
        new SynchronousReplayer(
            (schedule, mode) -> {
              boolean collides =
                  schedule.stream().anyMatch(step -> step.action().equals(collision));
              return (collides ? build : build.withoutBugs()).replaySchedule(schedule, mode).join();
            });
    String script = "1 GET x; 2 GET x; 2 " + verb + " x 70,; 2 COMMIT; 1 PUT x 80; 1 COMMIT";

    assertThat(classifyCase(build.recordFinding(script).counterexample(), build, onCollision).key())
        .isEqualTo("missed-conflict+equal-values");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 GET x; 1 COMMIT", "3 GET x; 3 COMMIT; 1 ROLLBACK"})
  void laterSymptomsOfDamagedDataShareTheKeyOfTheFirst(String suffix) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE).withoutBugs();
    Replayer damaging =
        new SynchronousReplayer(
            (schedule, mode) -> {
              Replay replay = build.replaySchedule(schedule, mode).join();
              return replay.withSteps(misassignOpenWrites(replay.steps()));
            });
    List<Step> script =
        Scripts.parseScript("1 PUT x 1; 2 PUT y 2; 2 COMMIT;" + suffix, build.getIsolation());
    List<Step> steps = damaging.replaySchedule(script, ReplayMode.FRESH).join().steps();
    Counterexample reduced = new Counterexample(steps, build.findAnomalies(steps).get(0));

    assertThat(classifyCase(reduced, build, damaging).key())
        .isEqualTo("dirty-read+third-transaction");
  }

  @Test
  void errorReplyAfterDamagedDataIsAVariantOfTheDamage() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE).withoutBugs();
    TargetFailure error = new TargetFailure.ErrorReply("unknown row owner");
    Replayer damaging =
        new SynchronousReplayer(
            (schedule, mode) -> {
              Replay replay = build.replaySchedule(schedule, mode).join();
              List<Step> steps = misassignOpenWrites(replay.steps());
              List<TargetFailure> failures =
                  steps.equals(replay.steps()) ? List.of() : List.of(error);
              return new Replay(steps, replay.sourceIndexes(), -1, failures, true, "");
            });
    List<Step> script =
        Scripts.parseScript("1 PUT x 1; 2 PUT y 2; 2 COMMIT; 1 GET x", build.getIsolation());
    List<Step> steps = damaging.replaySchedule(script, ReplayMode.FRESH).join().steps();

    Cause cause = classifyCase(new Counterexample(steps, error), build, damaging);

    assertThat(cause.key()).isEqualTo("dirty-read+third-transaction");
    assertThat(cause.variant()).isEqualTo("error-reply");
  }

  /** After a commit, each open write is visible to every session but its own. */
  private static List<Step> misassignOpenWrites(List<Step> steps) {
    List<Step> result = new ArrayList<>();
    List<Step> openWrites = new ArrayList<>();
    Map<String, Step> damagedWrites = new HashMap<>();
    for (Step step : steps) {
      Step write = step.hasVerb(Verb.GET) ? damagedWrites.get(step.request().first()) : null;
      Reply reply = step.reply();
      if (write != null) {
        reply =
            write.session() == step.session()
                ? Reply.NIL
                : new Reply.Value(write.request().second());
      } else if (step.hasVerb(Verb.PUT)) {
        openWrites.add(step);
      } else if (step.hasVerb(Verb.COMMIT)) {
        openWrites.removeIf(own -> own.session() == step.session());
        openWrites.forEach(open -> damagedWrites.put(open.request().first(), open));
      }
      result.add(new Step(step.session(), step.action(), reply, step.delay()));
    }
    return result;
  }

  @Test
  void crashesAreSeparatedByNeedsAndNotByText() throws Exception {
    TargetFailure exit = new TargetFailure.Crash("the target exited with code 134");
    TargetFailure refusal = new TargetFailure.Crash("the target stopped accepting connections");

    assertThat(classifyFailure(exit, Verb.DELETE).title()).isEqualTo("crash; needs a delete");
    assertThat(classifyFailure(exit, Verb.DELETE).key()).isEqualTo("crash+delete");
    assertThat(classifyFailure(refusal, Verb.DELETE).key()).isEqualTo("crash+delete");
    assertThat(classifyFailure(exit, Verb.SCAN).key()).isEqualTo("crash+scan");
    assertThat(classifyFailure(new TargetFailure.Hang("timeout"), Verb.SCAN).key())
        .isEqualTo("hang+scan");
  }

  @Test
  void crashesWithAReportAreSeparatedByItsMessageAndFunction() throws Exception {
    String exit = "the target exited with code 2";
    TargetFailure panic = TargetFailure.Crash.fromReport(exit, "nil pointer in get", "serve");
    Cause cause = classifyFailure(panic, Verb.DELETE);

    assertThat(cause.title()).isEqualTo("crash: nil pointer in get; needs a delete");
    assertThat(classifyFailure(panic, Verb.SCAN).key()).isEqualTo(cause.key());
    Cause otherCaller =
        classifyFailure(
            TargetFailure.Crash.fromReport(exit, "nil pointer in get", "append"), Verb.DELETE);
    assertThat(otherCaller.key()).isEqualTo(cause.key());
    assertThat(otherCaller.variant()).isNotEqualTo(cause.variant());
    for (String summary : List.of("nil pointer in put", "bad index in get")) {
      TargetFailure other = TargetFailure.Crash.fromReport(exit, summary, "serve");
      assertThat(classifyFailure(other, Verb.DELETE).key()).isNotEqualTo(cause.key());
    }
  }

  @Test
  void crashUnderPlainTransactionsGetsNoNeed() throws Exception {
    assertThat(classifyFailure(new TargetFailure.Crash("exit code 134"), Verb.COMMIT).key())
        .isEqualTo("crash");
  }

  @Test
  void errorRepliesAreSeparatedByText() throws Exception {
    TargetFailure corrupt = new TargetFailure.ErrorReply("index corrupted");
    assertThat(classifyFailure(corrupt, Verb.DELETE).key())
        .isEqualTo(classifyFailure(corrupt, Verb.SCAN).key())
        .isEqualTo(CauseClassifier.guessCause(new Counterexample(List.of(), corrupt)).key())
        .isNotEqualTo(classifyFailure(new TargetFailure.ErrorReply("no page"), Verb.DELETE).key());
    assertThat(classifyFailure(new TargetFailure.ErrorReply("SCAN failed"), Verb.SCAN).key())
        .isEqualTo(
            classifyFailure(new TargetFailure.ErrorReply("DELETE failed"), Verb.DELETE).key());
  }

  @Test
  void rareAnomalyGetsNoUntestedNeed() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Counterexample reduced =
        build.recordFinding("3 DELETE y; 3 ROLLBACK;" + Scripts.LOST_UPDATE).counterexample();

    Cause cause = classifyCase(reduced, build, build.withoutBugs());

    assertThat(cause.key()).isEqualTo("lost-update+chance");
    assertThat(cause.description()).contains("only some replays");
  }

  @Test
  void findingWithOtherNamesReusesTheCachedExperiments() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Counterexample reduced = build.recordFinding(Scripts.LOST_UPDATE).counterexample();
    CauseClassifier classifier = build.createClassifier();
    Cause first = classifier.classifyCounterexample(reduced, build);
    List<ReplayMode> modes = new ArrayList<>();
    Replayer counting =
        new SynchronousReplayer(
            (schedule, mode) -> {
              modes.add(mode);
              return build.replaySchedule(schedule, mode).join();
            });

    Counterexample renamed =
        build.recordFinding(Scripts.LOST_UPDATE.replace("account", "other")).counterexample();
    assertThat(classifier.classifyCounterexample(renamed, counting)).isEqualTo(first);
    assertThat(modes).containsOnly(ReplayMode.ACCELERATED).hasSizeLessThan(10);
  }

  /** Classifies {@code failure} on a target that shows it in every replay that has {@code verb}. */
  private static Cause classifyFailure(TargetFailure failure, Verb verb) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE).withoutBugs();
    Replayer failing =
        new SynchronousReplayer(
            (schedule, mode) -> {
              Replay replay = build.replaySchedule(schedule, mode).join();
              return schedule.stream().anyMatch(step -> step.hasVerb(verb))
                  ? new Replay(
                      replay.steps(), replay.sourceIndexes(), -1, List.of(failure), false, "")
                  : replay;
            });
    List<Step> steps =
        build.recordSteps(
            Scripts.parseScript(
                "1 APPEND x 1,; 1 DELETE x; 1 SCAN a z; 1 COMMIT", build.getIsolation()));
    return classifyCase(new Counterexample(steps, failure), build, failing);
  }

  private static InMemoryBuild createBuild(String bugNames) {
    Bug[] bugs = Stream.of(bugNames.split(" ")).map(Bug::valueOf).toArray(Bug[]::new);
    return InMemoryBuild.withBugs(bugs[0], bugs);
  }

  private static Cause classifyCase(Counterexample reduced, InMemoryBuild build, Replayer replayer)
      throws InterruptedException {
    return build.createClassifier().classifyCounterexample(reduced, replayer);
  }
}
