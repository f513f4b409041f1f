package isofarm.standin.mvcc;

import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.LockMode;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.PausePoint;
import isofarm.standin.engine.Statement;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's commit: lock the written rows, take the commit latch, validate, allocate a
 * timestamp (the commit point), install the versions, publish the timestamp.
 */
final class CommitPipeline {
  private final MvccEngine engine;
  private final MvccTransaction transaction;
  private boolean isValidated;
  private long timestamp;
  private @Nullable Iterator<Map.Entry<String, BufferedWrite>> uninstalledWrites;

  CommitPipeline(MvccEngine engine, MvccTransaction transaction) {
    this.engine = engine;
    this.transaction = transaction;
  }

  boolean hasTimestamp() {
    return uninstalledWrites != null;
  }

  /** Runs the remaining stages until one blocks, pauses or ends the transaction. */
  Outcome advanceCommit(Statement statement) {
    boolean isReadOnly = transaction.writes.isEmpty();
    if (isReadOnly && (!isSerializable() || engine.bugs.contains(Bug.READ_ONLY_UNCERTIFIED))) {
      return transaction.acceptCommit();
    }
    if (!isValidated) {
      if (!lockWrittenRows() || !acquireLatch()) {
        return Outcome.Blocked.ON_LOCK;
      }
      String conflict = findConflict();
      if (conflict != null) {
        return transaction.refuseCommit(conflict);
      }
      isValidated = true;
      if (!isReadOnly && statement.reachPoint(PausePoint.COMMIT_VALIDATED)) {
        if (engine.bugs.contains(Bug.UNLOCK_AFTER_VALIDATION)) {
          engine.getLockTable().releaseAllLocks(transaction);
        }
        return new Outcome.Paused(PausePoint.COMMIT_VALIDATED);
      }
    }
    return acquireLatch() ? installAndPublish(statement) : Outcome.Blocked.ON_LOCK;
  }

  private boolean isSerializable() {
    return transaction.level == IsolationLevel.SERIALIZABLE;
  }

  private boolean lockWrittenRows() {
    for (String key : transaction.writes.keySet()) {
      if (!engine.getLockTable().acquireLock(transaction, key, LockMode.EXCLUSIVE)) {
        return false;
      }
    }
    return true;
  }

  private boolean acquireLatch() {
    return (engine.bugs.contains(Bug.READ_ONLY_SKIPS_LATCH)
            && transaction.writes.isEmpty()
            && !engine.isInstalling())
        || engine.getLockTable().acquireLock(transaction, engine.commitLatch, LockMode.EXCLUSIVE);
  }

  /** Returns the reason to abort, or null if the transaction may commit. */
  private @Nullable String findConflict() {
    if (transaction.level != IsolationLevel.READ_COMMITTED
        && engine.writeConflicts.hasConflict(transaction)) {
      return "write conflict";
    }
    return isSerializable() && !engine.certifier.certifyTransaction(transaction)
        ? "serialization failure"
        : null;
  }

  private Outcome installAndPublish(Statement statement) {
    if (uninstalledWrites == null) {
      timestamp = engine.allocateTimestamp();
      uninstalledWrites = transaction.writes.entrySet().iterator();
    }
    while (uninstalledWrites.hasNext()) {
      Map.Entry<String, BufferedWrite> write = uninstalledWrites.next();
      installWrite(write.getKey(), write.getValue());
      if (uninstalledWrites.hasNext() && statement.reachPoint(PausePoint.COMMIT_INSTALLING)) {
        return new Outcome.Paused(PausePoint.COMMIT_INSTALLING);
      }
    }
    if (isSerializable()) {
      engine.certifier.recordCommit(transaction, timestamp);
    }
    engine.publishTimestamp(timestamp);
    return transaction.acceptCommit();
  }

  private void installWrite(String key, BufferedWrite write) {
    String committedValue = write.isSuffix() ? engine.store.readValue(key, timestamp) : null;
    engine.store.installVersion(key, timestamp, write.applyTo(committedValue));
    engine.writeConflicts.recordWrite(key, timestamp, write.isDelete());
  }
}
