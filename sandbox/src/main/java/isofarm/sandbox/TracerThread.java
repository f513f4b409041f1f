package isofarm.sandbox;

import isofarm.sandbox.error.SandboxException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The one thread from which the kernel accepts the ptrace requests of an instance. */
final class TracerThread {
  interface Operation<T extends @Nullable Object> {
    T run() throws IOException, InterruptedException;
  }

  interface Action {
    void run() throws IOException;
  }

  private final ExecutorService executor = Executors.newSingleThreadExecutor(this::createThread);
  private volatile @Nullable Thread thread;

  /** The restore of a snapshot leaves an atomic unchanged. */
  private final AtomicBoolean isCancelled = new AtomicBoolean();

  private Thread createThread(Runnable runnable) {
    Thread created = new Thread(runnable, "sandbox-tracer");
    created.setDaemon(true);
    thread = created;
    return created;
  }

  /** Whether the instance's runs must end, because of an interrupt or a close. */
  boolean isCancelled() {
    return isCancelled.get();
  }

  /** An interrupt of the caller cancels this and all later runs. */
  <T extends @Nullable Object> T runOperation(Operation<T> operation)
      throws IOException, InterruptedException {
    if (Thread.currentThread() == thread) {
      return operation.run();
    }
    CompletableFuture<T> result = submitOperation(operation);
    try {
      return result.get();
    } catch (InterruptedException e) {
      isCancelled.set(true);
      result.handle((value, error) -> true).join();
      throw e;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof InterruptedException cause) {
        throw cause;
      }
      throw rethrowCause(e);
    }
  }

  /** Runs a short action, which an interrupt does not end. */
  void runAction(Action action) throws IOException {
    if (Thread.currentThread() == thread) {
      action.run();
      return;
    }
    try {
      submitOperation(
              () -> {
                action.run();
                return true;
              })
          .join();
    } catch (CompletionException e) {
      throw rethrowCause(e);
    }
  }

  void runUnchecked(Action action) {
    try {
      runAction(action);
    } catch (IOException e) {
      throw new SandboxException("the sandbox failed: " + e, e);
    }
  }

  /** Cancels the current run, runs {@code lastAction}, and ends the thread. */
  void stopThread(Action lastAction) {
    isCancelled.set(true);
    try {
      runUnchecked(lastAction);
    } finally {
      executor.shutdown();
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> submitOperation(
      Operation<T> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      executor.execute(
          () -> {
            try {
              result.complete(operation.run());
            } catch (Throwable e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException e) {
      throw new SandboxException("the sandbox is closed", e);
    }
    return result;
  }

  private static IOException rethrowCause(Exception wrapper) {
    if (wrapper.getCause() instanceof RuntimeException cause) {
      throw cause;
    } else if (wrapper.getCause() instanceof Error cause) {
      throw cause;
    }
    return wrapper.getCause() instanceof IOException cause ? cause : new IOException(wrapper);
  }
}
