package isofarm.checker.engine;

import isofarm.config.IsolationLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Snapshots and row locks as in a SQL database. Serializable is serializable snapshot isolation: it
 * tracks an anti-dependency only to the writer of the next version, and only if both transactions
 * are serializable.
 */
final class MultiVersionEngine extends Engine {
  private final List<Transaction> serializableCommits = new ArrayList<>();

  MultiVersionEngine(SplittableRandom random, IsolationLevel level, List<String> keys) {
    super(random, level, keys);
  }

  @Override
  List<IsolationLevel> listWeakerLevels() {
    return Stream.of(IsolationLevel.READ_COMMITTED, IsolationLevel.SNAPSHOT_ISOLATION)
        .filter(weaker -> weaker.compareTo(level) < 0)
        .toList();
  }

  @Override
  String accessKey(Transaction transaction, String key, Intent intent) {
    boolean holdsLock =
        transaction.marks.stream().anyMatch(mark -> mark.isExclusive() && mark.key().equals(key));
    Version version = getVersion(key, holdsLock ? clock : transaction.snapshot);
    boolean isPresent = applyWrites(transaction, key, version.value()) != null;
    if (!holdsLock && (intent == Intent.BLIND_WRITE || (intent == Intent.UPDATE && isPresent))) {
      version = lockLatestVersion(transaction, key, version);
    }
    if (intent != Intent.BLIND_WRITE) {
      transaction.marks.add(new Mark(key, false, version));
    }
    return version.value();
  }

  private Version lockLatestVersion(Transaction transaction, String key, Version visible) {
    requireUnlockedKey(transaction, key, false);
    Version latest = getVersion(key, clock);
    if (transaction.level == IsolationLevel.READ_COMMITTED) {
      transaction.snapshot = Math.max(transaction.snapshot, latest.timestamp());
    } else if (!latest.equals(visible) && !mayReinsertKey(transaction, key, visible, latest)) {
      throw new ConflictException();
    }
    transaction.marks.add(new Mark(key, true, latest));
    return latest;
  }

  /** A write conflict is between versions of one row, and the transaction never saw that row. */
  private boolean mayReinsertKey(
      Transaction transaction, String key, Version visible, Version latest) {
    Collection<Version> unseen = getVersions(key).tailMap(visible.timestamp(), false).values();
    return countsRows
        && visible.value() == null
        && latest.value() == null
        && unseen.stream().allMatch(each -> each.timestamp() > transaction.beginTimestamp)
        && (transaction.level != IsolationLevel.SERIALIZABLE
            || unseen.stream()
                .allMatch(each -> each.writer().level != IsolationLevel.SERIALIZABLE));
  }

  /** Refuses two adjacent anti-dependencies whose last transaction committed first. */
  @Override
  boolean validateCommit(Transaction transaction) {
    if (transaction.level != IsolationLevel.SERIALIZABLE) {
      return true;
    }
    List<Transaction> concurrent = new ArrayList<>(List.of(transaction));
    serializableCommits.stream()
        .filter(other -> other.commitTimestamp > transaction.snapshot)
        .forEach(concurrent::add);
    for (Transaction first : concurrent) {
      for (Transaction pivot : listOverwriters(first, transaction)) {
        for (Transaction last : listOverwriters(pivot, transaction)) {
          if (last.commitTimestamp < pivot.commitTimestamp
              && last.commitTimestamp <= first.commitTimestamp) {
            return false;
          }
        }
      }
    }
    serializableCommits.add(transaction);
    return true;
  }

  /**
   * Returns the other serializable writers of the versions after those that {@code reader} read.
   */
  private List<Transaction> listOverwriters(Transaction reader, Transaction committing) {
    return reader.marks.stream()
        .filter(mark -> !mark.isExclusive())
        .map(
            read -> {
              Map.Entry<Integer, Version> next =
                  getVersions(read.key()).higherEntry(read.version().timestamp());
              if (next != null) {
                return next.getValue().writer();
              }
              return committing.listWrittenKeys().contains(read.key()) ? committing : null;
            })
        .filter(Objects::nonNull)
        .filter(writer -> writer != reader && writer.level == IsolationLevel.SERIALIZABLE)
        .distinct()
        .toList();
  }
}
