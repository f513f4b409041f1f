package isofarm.target.sandbox;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.target.SandboxErrors;
import isofarm.target.TargetClock;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time, which passes only in this class's waits. It also translates the sandbox's errors,
 * so that none is taken for a failure of the target.
 */
final class SandboxClock implements TargetClock {
  private final Sandbox sandbox;
  private final AtomicInteger activeCallCount = new AtomicInteger();
  private @Nullable RuntimeException failure;
  private BooleanSupplier followsFault = () -> false;

  /** A sandbox cannot continue after an interrupt. */
  private volatile boolean isStopped;

  /** An operation on the sandbox. */
  @FunctionalInterface
  interface SandboxCall<T> {
    T callSandbox() throws InterruptedException;
  }

  SandboxClock(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  /** {@code check} returns whether a node is reacting to a fault. */
  void setFaultCheck(BooleanSupplier check) {
    followsFault = check;
  }

  /** What the sandbox cannot serve is invalid input; any other error decides nothing. */
  static RuntimeException translateError(SandboxException error) {
    if (error instanceof SandboxUnavailableException) {
      return new InvalidInputException(
          "the sandbox is unavailable on this machine: " + error.getMessage(), error);
    }
    return error instanceof UnsupportedTargetException
        ? new InvalidInputException(
            "the sandbox cannot run this target: " + error.getMessage(), error)
        : new InconclusiveException("the sandbox failed: " + error.getMessage(), error);
  }

  @Override
  public long getNanos() {
    return sandbox.getNanos();
  }

  @Override
  public long getEventCount() {
    return sandbox.getEventCount();
  }

  @Override
  public long measureCpuNanos() {
    return sandbox.measureCpuNanos();
  }

  @Override
  public void sleepNanos(long durationNanos) throws InterruptedException {
    var unused = runUntil(() -> false, durationNanos);
  }

  @Override
  public boolean sleepUntil(BooleanSupplier condition, long timeoutNanos)
      throws InterruptedException {
    return runUntil(condition, timeoutNanos);
  }

  /** Runs the nodes, and returns whether {@code condition} holds within {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) throws InterruptedException {
    long nowNanos = getNanos();
    long deadlineNanos =
        nowNanos + Math.min(Math.max(0, timeoutNanos), Long.MAX_VALUE - 1 - nowNanos);
    return executeCall(() -> sandbox.runUntil(condition, deadlineNanos));
  }

  boolean isIdle() {
    return sandbox.isIdle();
  }

  <T> T executeCall(SandboxCall<T> call) throws InterruptedException {
    activeCallCount.incrementAndGet();
    try {
      checkRunning();
      return call.callSandbox();
    } catch (InterruptedException e) {
      isStopped = true;
      throw e;
    } catch (SandboxException e) {
      checkRunning();
      failure = translateError(e);
      if (SandboxErrors.isUnsupported(failure) && followsFault.getAsBoolean()) {
        failure = SandboxErrors.markAfterFault(failure);
      }
      throw failure;
    } finally {
      activeCallCount.decrementAndGet();
    }
  }

  /**
   * Makes every later call throw {@link InterruptedException}, and returns whether every earlier
   * one has returned normally. Any thread may call it.
   */
  boolean stopClock() {
    boolean wasStopped = isStopped;
    isStopped = true;
    return !wasStopped && failure == null && activeCallCount.get() == 0;
  }

  void checkRunning() throws InterruptedException {
    checkFailure();
    if (isStopped) {
      throw new InterruptedException("the sandbox is being stopped");
    }
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Repeats an earlier error, which a client library may have reported as a lost connection. */
  void checkFailure() {
    if (failure != null) {
      throw failure;
    }
  }
}
