package isofarm.standin.mvcc;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.LockTable;
import isofarm.standin.engine.Transaction;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The shared state of the multi-version engines. Serializability holds among the transactions that
 * request it; the others bypass the certifier.
 */
public final class MvccEngine implements Engine {
  private static final int COMMITS_PER_COLLECTION = 256;

  /** A snapshot this many commits old is aborted, which bounds the memory that it retains. */
  private static final int MAX_SNAPSHOT_AGE = 100_000;

  final Set<Bug> bugs;
  final VersionStore store;
  final WriteConflictDetector writeConflicts;
  final Certifier certifier;

  /** The lock resource that a commit holds from validation to publication. */
  final Object commitLatch = new Object();

  /** The open transactions that have a snapshot, oldest first. */
  final Set<MvccTransaction> snapshotHolders = new LinkedHashSet<>();

  private final LockTable lockTable;
  private long allocatedTimestamp;
  private long publishedTimestamp;

  /** {@code random} is used only by the coin-toss bugs. */
  public MvccEngine(Set<Bug> bugs, SplittableRandom random) {
    this.bugs = bugs;
    this.store = new VersionStore(bugs);
    this.writeConflicts = new WriteConflictDetector(bugs, store, random);
    this.certifier = new Certifier(bugs);
    this.lockTable = new LockTable(bugs);
  }

  @Override
  public Transaction beginTransaction(int sessionId, IsolationLevel level) {
    return new MvccTransaction(this, sessionId, level);
  }

  /** Returns the newest timestamp whose versions are all installed. */
  long getVisibleTimestamp() {
    return bugs.contains(Bug.PUBLISH_BEFORE_INSTALL) ? allocatedTimestamp : publishedTimestamp;
  }

  boolean isInstalling() {
    return allocatedTimestamp > publishedTimestamp;
  }

  long allocateTimestamp() {
    return ++allocatedTimestamp;
  }

  void publishTimestamp(long timestamp) {
    publishedTimestamp = timestamp;
    if (timestamp % COMMITS_PER_COLLECTION == 0) {
      abortExpiredSnapshots();
      collectGarbage(findHorizon(false));
    }
  }

  private void abortExpiredSnapshots() {
    for (MvccTransaction holder : List.copyOf(snapshotHolders)) {
      if (publishedTimestamp - holder.snapshot > MAX_SNAPSHOT_AGE) {
        holder.abortTransaction("snapshot too old");
      }
    }
  }

  /** Returns the oldest timestamp at which anything may still read. */
  private long findHorizon(boolean ignoresReaders) {
    for (MvccTransaction holder : snapshotHolders) {
      if (!(ignoresReaders && holder.writes.isEmpty())) {
        return Math.min(holder.snapshot, publishedTimestamp);
      }
    }
    return publishedTimestamp;
  }

  private void collectGarbage(long versionHorizon) {
    store.collectGarbage(versionHorizon);
    long horizon = findHorizon(false);
    writeConflicts.collectGarbage(horizon);
    certifier.collectGarbage(horizon);
  }

  @Override
  public LockTable getLockTable() {
    return lockTable;
  }

  @Override
  public List<String> getTaskNames() {
    return List.of("gc", "flush");
  }

  @Override
  public void runTask(String taskName) {
    if (taskName.equals("flush")) {
      writeConflicts.flushStamps();
    } else {
      collectGarbage(findHorizon(bugs.contains(Bug.GC_IGNORES_READERS)));
    }
  }

  @Override
  public void removeAllKeys() {
    store.removeAllKeys();
    collectGarbage(publishedTimestamp);
  }
}
