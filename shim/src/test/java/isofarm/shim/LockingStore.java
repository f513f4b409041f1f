package isofarm.shim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A store with thread-owned write locks and no deadlock detection. A write of the key {@code
 * conflict} aborts, one of {@code broken} fails, and one of {@code lost} makes the commit fail. One
 * of {@code retried} fails only the first attempt to commit.
 */
final class LockingStore implements Store {
  private final Map<String, byte[]> values = new ConcurrentHashMap<>();
  private final Map<String, ReentrantLock> locks = new ConcurrentHashMap<>();
  final Semaphore beginLock = new Semaphore(1);
  final AtomicInteger ignoredInterruptCount = new AtomicInteger();
  private final Object commitLatch = new Object();

  @Override
  public String getBuild() {
    return "locking-store";
  }

  @Override
  public boolean allowsCommitRetry(Exception exception) {
    return exception instanceof EOFException;
  }

  @Override
  public Set<String> listLevels() {
    return Set.of("read-committed");
  }

  @Override
  public Set<Feature> listFeatures() {
    return Set.of(Feature.WAITS, Feature.BATCH, Feature.YIELD, Feature.MAINTAIN);
  }

  @Override
  public List<String> listTasks() {
    return List.of("checkpoint");
  }

  @Override
  public void runTask(String taskName) {
    beginLock.acquireUninterruptibly();
    beginLock.release();
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    beginLock.acquireUninterruptibly();
    beginLock.release();
    return new LockingTransaction();
  }

  private final class LockingTransaction implements Transaction {
    private final Map<String, byte[]> writes = new HashMap<>();
    private final List<ReentrantLock> heldLocks = new ArrayList<>();

    private int commitCount;

    @Override
    public byte[] getValue(byte[] key) {
      String name = new String(key, ISO_8859_1);
      return writes.getOrDefault(name, values.get(name));
    }

    @Override
    public void putValue(byte[] key, byte[] value) throws InterruptedException {
      String name = new String(key, ISO_8859_1);
      if (name.equals("conflict")) {
        throw new AbortedException("conflict");
      } else if (name.equals("broken")) {
        throw new AssertionError("broken\r\npage");
      }
      ReentrantLock lock = locks.computeIfAbsent(name, absent -> new ReentrantLock(true));
      try {
        lock.lockInterruptibly();
      } catch (InterruptedException e) {
        lockDespiteInterrupts(lock, e);
      }
      heldLocks.add(lock);
      writes.put(name, value);
    }

    private void lockDespiteInterrupts(ReentrantLock lock, InterruptedException interruption)
        throws InterruptedException {
      if (ignoredInterruptCount.getAndDecrement() <= 0) {
        throw interruption;
      }
      try {
        lock.lockInterruptibly();
      } catch (InterruptedException e) {
        lockDespiteInterrupts(lock, e);
      }
    }

    @Override
    public void commitTransaction() throws IOException {
      if (writes.containsKey("retried") && ++commitCount == 1) {
        throw new EOFException();
      } else if (writes.containsKey("lost")) {
        throw new IOException("no acknowledgement");
      }
      synchronized (commitLatch) {
        Shim.pauseStatement("before-install");
        values.putAll(writes);
      }
      rollBackTransaction();
    }

    @Override
    public void rollBackTransaction() {
      heldLocks.forEach(ReentrantLock::unlock);
    }
  }
}
