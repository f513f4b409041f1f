package isofarm.coordinator;

import isofarm.api.finding.FindingUpload;
import isofarm.api.work.ShrunkCase;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.run.RunEvidence;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Small valid inputs. */
public final class Samples {
  public static final ConsistencyModel MODEL = ConsistencyModel.SERIALIZABLE;
  public static final TargetSpec TARGET = TargetSpec.forCommand(List.of("server", "{port}"));
  public static final RunStatistics STATISTICS =
      new RunStatistics(60, 40, 10, 9, 1, 0, 0, 0, Map.of(Verb.GET, 40L), RunEvidence.NONE);

  public static final Cause CAUSE = new Cause("lost update", "", "lost update", "Description.");

  private Samples() {}

  /** Returns a campaign without a floor, since scripted seeds take no slot time. */
  public static Campaign createCampaign(Duration duration) {
    return Campaign.forTarget("nightly", TARGET, IsolationLevel.SERIALIZABLE, MODEL)
        .withDuration(duration)
        .withFloor(Duration.ZERO, null);
  }

  public static Campaign createCampaign(Duration duration, Instant deadline, String webhook) {
    Campaign base = createCampaign(duration);
    return new Campaign(
        base.name(),
        TARGET,
        base.isolation(),
        MODEL,
        base.search(),
        duration,
        base.drainTimeout(),
        deadline,
        webhook,
        null,
        base.coreTime(),
        null,
        base.priority());
  }

  public static RunOrigin createOrigin(long seed) {
    return new RunOrigin(
        seed,
        Json.MAPPER.createObjectNode(),
        "build-1",
        TARGET,
        IsolationLevel.SERIALIZABLE,
        MODEL);
  }

  public static TaskResult.Fuzzed createSeedResult() {
    return new TaskResult.Fuzzed("build-1", STATISTICS, RunFeedback.EMPTY, Map.of(), false, 0);
  }

  /** Returns a lost update of 4 operations after {@code paddingCount} unrelated writes. */
  public static Counterexample createLostUpdate(int paddingCount) {
    List<Step> steps = new ArrayList<>();
    Request begin = new Request(Verb.BEGIN, "serializable", "");
    for (int index = 0; index < paddingCount; index++) {
      steps.add(new Step(3, begin, Reply.OK, 0));
      steps.add(new Step(3, new Request(Verb.PUT, "p" + index, "1"), Reply.OK, 0));
      steps.add(new Step(3, Request.COMMIT, Reply.OK, 0));
    }
    for (int session = 1; session <= 2; session++) {
      steps.add(new Step(session, begin, Reply.OK, 0));
      steps.add(new Step(session, new Request(Verb.GET, "k", ""), Reply.NIL, 0));
    }
    for (int session = 1; session <= 2; session++) {
      steps.add(new Step(session, new Request(Verb.PUT, "k", "v" + session), Reply.OK, 0));
      steps.add(new Step(session, Request.COMMIT, Reply.OK, 0));
    }
    return new Counterexample(steps, Checker.checkSteps(steps, MODEL).anomalies().get(0));
  }

  public static FindingUpload createUpload(
      String fingerprintKey, long seed, Counterexample counterexample) {
    return new FindingUpload(
        new Fingerprint(fingerprintKey, List.of("feature")),
        FindingFormat.encodeFinding(new Finding(createOrigin(seed), counterexample)),
        "host-1",
        "log",
        null);
  }

  public static TaskResult.Shrunk createShrunk(Counterexample counterexample, int hitCount) {
    return new TaskResult.Shrunk(
        new ShrunkCase(
            counterexample,
            Label.CONFIRMED,
            new ReplayCounts(20, hitCount),
            new Minimality(0.5, 1e-6),
            "log"),
        CAUSE,
        null,
        null);
  }
}
