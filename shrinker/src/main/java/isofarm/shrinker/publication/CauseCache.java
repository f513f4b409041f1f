package isofarm.shrinker.publication;

import isofarm.base.InconclusiveException;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.schedule.Recording;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The causes of the schedules of one job, each classified once. */
public final class CauseCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(CauseCache.class);

  /** Finds the cause of a counterexample by experiments. */
  public interface Classifier {
    Cause classifyCounterexample(Counterexample counterexample) throws InterruptedException;
  }

  private final Classifier classifier;
  private final Map<Long, Cause> causesByHash = new HashMap<>();

  public CauseCache(Classifier classifier) {
    this.classifier = classifier;
  }

  /** A defect of the classifier gives a provisional cause, so that it cannot lose a finding. */
  public Cause findCause(Recording recording) throws InterruptedException {
    Cause cause = causesByHash.get(recording.schedule().hashActions());
    if (cause == null) {
      try {
        cause = classifier.classifyCounterexample(recording.toCounterexample());
      } catch (InconclusiveException | CancellationException e) {
        throw e;
      } catch (RuntimeException e) {
        LOGGER.warn("the classification of {} failed", recording.failure().signature(), e);
        cause = CauseClassifier.guessCause(recording.toCounterexample());
      }
      putCause(recording, cause);
    }
    return cause;
  }

  public void putCause(Recording recording, Cause cause) {
    causesByHash.put(recording.schedule().hashActions(), cause);
  }

  boolean haveSameCause(Recording first, Recording second) throws InterruptedException {
    return first.equals(second) || findCause(first).key().equals(findCause(second).key());
  }
}
