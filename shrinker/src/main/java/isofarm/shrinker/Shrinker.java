package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.target.TargetInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The entry points of the REDUCE and PUBLISH jobs. */
public final class Shrinker {
  private final ConsistencyModel model;
  private final CauseClassifier classifier;
  private final Replayer replayer;
  private final ShrinkListener listener;
  private ReplayCost cost = new ReplayCost(0, 0, 0);

  public Shrinker(
      ConsistencyModel model,
      TargetInfo target,
      CauseClassifier classifier,
      Replayer replayer,
      ShrinkListener listener) {
    this.model = model;
    this.classifier = classifier;
    this.replayer = replayer;
    this.listener = listener;
  }

  public static ShrinkResult shrinkFinding(
      Finding finding,
      @Nullable Counterexample checkpoint,
      Replayer replayer,
      ShrinkListener listener)
      throws InterruptedException {
    return LegacyShrinker.shrinkFinding(
        finding.origin().model(), finding.counterexample(), checkpoint, replayer, listener);
  }

  public ReplayCost getCost() {
    return cost;
  }

  public Optional<ReducedFinding> reduceFinding(Counterexample finding, int effort)
      throws InterruptedException {
    return shrinkToCase(finding, null)
        .map(each -> new ReducedFinding(each.schedule().counterexample(), each.cause(), true));
  }

  public Optional<MinimalCase> publishCase(
      Counterexample finding,
      ReducedFinding reduced,
      @Nullable Counterexample checkpoint,
      int effort)
      throws InterruptedException {
    return shrinkToCase(finding, checkpoint == null ? reduced.counterexample() : checkpoint);
  }

  private Optional<MinimalCase> shrinkToCase(
      Counterexample finding, @Nullable Counterexample checkpoint) throws InterruptedException {
    ShrinkResult result =
        LegacyShrinker.shrinkFinding(model, finding, checkpoint, replayer, listener);
    cost = result.cost();
    if (!(result instanceof ShrinkResult.Shrunk shrunk) || shrunk.minimality() == null) {
      return Optional.empty();
    }
    return Optional.of(
        new MinimalCase(
            new LabeledSchedule(
                shrunk.counterexample(), shrunk.label(), shrunk.replays(), shrunk.targetLog()),
            shrunk.minimality(),
            classifier.classifyCounterexample(shrunk.counterexample(), replayer),
            null,
            null));
  }
}
