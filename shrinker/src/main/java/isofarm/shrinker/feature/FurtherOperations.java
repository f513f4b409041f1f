package isofarm.shrinker.feature;

import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Trace;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what the operations outside the core supply: each by its role, and all by their number. */
public final class FurtherOperations {
  /** From this many further operations on, their number matters and not their kind. */
  public static final int MINIMUM_VOLUME = 4;

  private FurtherOperations() {}

  /** Returns the features of a further operation, or of the BEGIN of an empty transaction. */
  static List<WorkloadFeature> listFeatures(Site site) {
    Transaction transaction = site.findTransaction();
    if (transaction == null) {
      return List.of();
    }
    boolean isFurther =
        transaction.operations().isEmpty()
            ? site.index() == transaction.id()
            : site.getStep().isOperation()
                && isFurther(site.occurrence(), transaction, site.index());
    return isFurther
        ? Stream.concat(Stream.of(findRole(site, transaction)), Stream.ofNullable(site.volume()))
            .toList()
        : List.of();
  }

  /**
   * A core transaction's first read of a private key only takes the snapshot. Savepoints are a
   * feature of their own.
   */
  private static boolean isFurther(Occurrence occurrence, Transaction transaction, int index) {
    return !occurrence.isCoreStep(index)
        && !occurrence.trace().getStep(index).request().verb().namesSavepoint()
        && !(transaction.operations().get(0).stepIndex() == index
            && occurrence.isCoreTransaction(transaction)
            && occurrence.trace().isPrivateRead(index));
  }

  private static WorkloadFeature findRole(Site site, Transaction transaction) {
    Occurrence occurrence = site.occurrence();
    boolean isCore = occurrence.isCoreTransaction(transaction);
    if (site.getStep().isOperation() && occurrence.coversCoreKey(site.getStep().request())) {
      if (site.getStep().request().verb().isRead()) {
        return isCore ? WorkloadFeature.READ_OF_KEY : WorkloadFeature.THIRD_READER;
      } else if (isCore) {
        return WorkloadFeature.WRITE_OF_KEY;
      }
      return occurrence.core().stream()
              .allMatch(access -> transaction.endIndex() < access.transaction().id())
          ? WorkloadFeature.EXISTING_KEY
          : WorkloadFeature.THIRD_WRITER;
    }
    List<Request> requests = transaction.operations().stream().map(Statement::request).toList();
    if (isCore || requests.stream().anyMatch(occurrence::coversCoreKey)) {
      return WorkloadFeature.OTHER_KEY;
    }
    return Trace.isSerial(transaction) || requests.stream().anyMatch(each -> each.verb().isWrite())
        ? WorkloadFeature.THIRD_TRANSACTION
        : WorkloadFeature.OPEN_TRANSACTION;
  }

  static @Nullable WorkloadFeature findVolume(Occurrence occurrence) {
    List<Statement> largest = List.of();
    // Each key of a cycle can need an earlier version.
    int otherCount = -Math.max(0, occurrence.core().size() / 2 - 1);
    for (Transaction transaction : occurrence.trace().listTransactions()) {
      if (occurrence.isCoreTransaction(transaction)) {
        List<Statement> further =
            transaction.operations().stream()
                .filter(each -> isFurther(occurrence, transaction, each.stepIndex()))
                .toList();
        largest = further.size() > largest.size() ? further : largest;
      } else {
        otherCount +=
            Math.max(
                1,
                (int)
                    transaction.operations().stream()
                        .filter(each -> !each.request().verb().namesSavepoint())
                        .count());
      }
    }
    // Without core accesses, the operations of the failure itself are counted too.
    if (Math.max(largest.size(), otherCount)
        < MINIMUM_VOLUME * (occurrence.core().isEmpty() ? 3 : 1)) {
      return null;
    } else if (otherCount >= largest.size()) {
      return WorkloadFeature.MANY_OPERATIONS;
    }
    long writeCount = largest.stream().filter(each -> each.request().verb().isWrite()).count();
    return 2 * writeCount > largest.size()
        ? WorkloadFeature.MANY_WRITES
        : WorkloadFeature.LARGE_TRANSACTION;
  }
}
