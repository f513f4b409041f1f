package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.scheduler.replay.Replayer;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/** Reduces sightings to shapes. One instance serves one slot and campaign. */
public final class Triage {
  private final ConsistencyModel model;
  private final LongSupplier nanoClock;

  /** Creates a triage that reads the time in nanoseconds from {@code nanoClock}. */
  public Triage(ConsistencyModel model, LongSupplier nanoClock) {
    this.model = model;
    this.nanoClock = nanoClock;
  }

  /** Triages at least one of {@code sightings}, and more until {@code budget} has elapsed. */
  @SuppressWarnings("DoNotCallSuggester")
  public TriageResult triageSightings(
      List<Step> steps, List<Anomaly> sightings, Replayer replayer, Duration budget)
      throws InterruptedException {
    throw new UnsupportedOperationException("triageSightings: " + model + nanoClock.getAsLong());
  }
}
