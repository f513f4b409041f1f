package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.standin.engine.Bug;
import isofarm.target.TargetInfo;
import java.util.Optional;

/** The result of both jobs of a {@link Shrinker}, with their cost. */
record Shrunk(MinimalCase minimal, ReplayCost cost) {
  static Shrinker createShrinker(Finding finding, Replayer replayer, ShrinkListener listener) {
    TargetInfo info = InMemoryBuild.withBugs(Bug.LOST_UPDATE).startInstance().getInfo();
    ConsistencyModel model = finding.origin().model();
    return new Shrinker(
        model,
        info,
        new CauseClassifier(model, finding.origin().isolation(), info),
        replayer,
        listener);
  }

  static Optional<MinimalCase> tryShrink(Finding finding, Replayer replayer)
      throws InterruptedException {
    return createShrinker(finding, replayer, ShrinkListener.NONE)
        .shrinkFinding(finding.counterexample(), null);
  }

  static Shrunk shrinkFinding(Finding finding, Replayer replayer) throws InterruptedException {
    return shrinkFinding(finding, null, replayer, ShrinkListener.NONE);
  }

  static Shrunk shrinkFinding(
      Finding finding, Counterexample checkpoint, Replayer replayer, ShrinkListener listener)
      throws InterruptedException {
    Shrinker shrinker = createShrinker(finding, replayer, listener);
    return new Shrunk(
        shrinker.shrinkFinding(finding.counterexample(), checkpoint).orElseThrow(),
        shrinker.getCost());
  }

  Counterexample counterexample() {
    return minimal.schedule().counterexample();
  }

  Label label() {
    return minimal.schedule().label();
  }

  ReplayCounts replays() {
    return minimal.schedule().replays();
  }
}
