package isofarm.shrinker.feature;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Trace;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One step of an occurrence, at which a feature can be detected and removed.
 *
 * @param begin the BEGIN of a plain transaction
 * @param volume the feature that the number of further operations amounts to, if they are many
 */
public record Site(
    Occurrence occurrence, Request begin, @Nullable WorkloadFeature volume, int index) {
  public static List<Site> listSites(Occurrence occurrence, Request begin) {
    WorkloadFeature volume = FurtherOperations.findVolume(occurrence);
    return IntStream.range(0, occurrence.trace().countSteps())
        .mapToObj(index -> new Site(occurrence, begin, volume, index))
        .toList();
  }

  Trace getTrace() {
    return occurrence.trace();
  }

  Step getStep() {
    return getTrace().getStep(index);
  }

  @Nullable Transaction findTransaction() {
    return getTrace().findTransaction(index);
  }

  /** Returns the transaction whose first step this is. */
  Optional<Transaction> findBegunTransaction() {
    return Optional.ofNullable(findTransaction()).filter(each -> each.id() == index);
  }

  boolean isCore() {
    return occurrence.isCoreStep(index);
  }

  /**
   * Returns whether this step is outside the core, and only prepares the undo of its transaction.
   */
  boolean isUndone() {
    Transaction transaction = findTransaction();
    return transaction != null
        && !transaction.isCommitted()
        && !occurrence.core().isEmpty()
        && !isCore();
  }

  /** Returns whether this is the operation at which most builds take its transaction's snapshot. */
  boolean isFirstOperation() {
    Transaction transaction = findTransaction();
    return transaction != null
        && transaction.operations().stream().limit(1).anyMatch(each -> each.stepIndex() == index);
  }

  /** Returns a read of an unused key, which takes a snapshot and has no other effect. */
  Request createPrivateRead() {
    return new Request(Verb.GET, getTrace().findUnusedName() + index, "");
  }
}
