package isofarm.shrinker.publication;

import isofarm.base.InconclusiveException;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.schedule.Recording;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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
  private final Set<Long> uncheckedHashes = new HashSet<>();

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
      causesByHash.put(recording.schedule().hashActions(), cause);
    }
    return cause;
  }

  /** Adds the cause for which a job was started. Of many classifications, a wrong one looks new. */
  public void putCause(Recording recording, Cause cause) {
    uncheckedHashes.add(recording.schedule().hashActions());
    causesByHash.put(recording.schedule().hashActions(), cause);
  }

  /** Gives {@code variant} the cause of {@code original}, if that is known. */
  void copyCause(Recording original, Recording variant) {
    Cause cause = causesByHash.get(original.schedule().hashActions());
    if (cause != null) {
      causesByHash.putIfAbsent(variant.schedule().hashActions(), cause);
    }
  }

  /** A difference from a cause of {@link #putCause} is checked by classifying that again. */
  boolean haveSameCause(Recording first, Recording second) throws InterruptedException {
    if (first.equals(second) || findCause(first).key().equals(findCause(second).key())) {
      return true;
    }
    long hash = second.schedule().hashActions();
    return uncheckedHashes.remove(hash)
        && causesByHash.remove(hash) != null
        && haveSameCause(first, second);
  }
}
