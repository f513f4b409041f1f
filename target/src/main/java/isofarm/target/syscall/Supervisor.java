package isofarm.target.syscall;

import com.sun.jna.Platform;
import isofarm.base.InvalidInputException;
import isofarm.target.DaemonThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Starts the command of one node, and passes its system calls to handlers. Thread-safe. */
public final class Supervisor {
  /** A killed thread needs one time slice to exit, which a loaded machine delays. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

  private record Subscription(SystemCall call, CallHandler handler) {}

  private final Map<Integer, Subscription> subscriptionsByNumber = new HashMap<>();
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
  private final InterruptionMonitor interruptions = new InterruptionMonitor();
  private volatile boolean isHandlingCall;

  public InterruptionMonitor getInterruptions() {
    return interruptions;
  }

  /** Must precede the first start. No two handlers may intercept the same call. */
  public void addHandler(CallHandler handler) {
    for (CallHandler each : List.of(handler, interruptions)) {
      for (SystemCall call : each.getCalls()) {
        subscriptionsByNumber.put(call.number, new Subscription(call, each));
      }
    }
  }

  /**
   * Starts {@code builder}, which must have a directory, and joins its standard error to its
   * standard output, which {@code outputConsumer} receives and must close. Without handlers, no
   * filter is installed.
   *
   * @throws InterceptionException if this machine does not permit the interception
   */
  public Process startProcess(ProcessBuilder builder, Consumer<InputStream> outputConsumer)
      throws IOException {
    if (subscriptionsByNumber.isEmpty()) {
      return StandardPipes.startProcess(builder, outputConsumer);
    } else if (!Platform.ARCH.equals("x86-64")) {
      throw new InterceptionException("the architecture is " + Platform.ARCH);
    }
    Process process = SpawnedProcess.spawnProcess(builder, this::spawnWithFilter);
    outputConsumer.accept(process.getInputStream());
    return process;
  }

  private int spawnWithFilter(IntSupplier spawn) {
    List<SystemCall> calls =
        subscriptionsByNumber.values().stream().map(Subscription::call).toList();
    Executor newThread = task -> new DaemonThreadFactory("supervisor").newThread(task).start();
    CompletableFuture<Listener> listener = new CompletableFuture<>();
    CompletableFuture<Integer> result =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                listener.complete(Listener.installFilter(calls));
              } catch (IOException e) {
                throw new CompletionException(e);
              }
              return spawn.getAsInt();
            },
            newThread);
    try {
      CompletableFuture.anyOf(listener, result).join();
    } catch (CompletionException e) {
      throw new InterceptionException(String.valueOf(e.getCause()));
    }
    // Started from here, because a thread that the filtered thread starts inherits the filter.
    newThread.execute(() -> serveListener(listener.join()));
    return result.join();
  }

  private void serveListener(Listener listener) {
    try (listener) {
      for (long[] words = listener.receiveNotification();
          words != null;
          words = listener.receiveNotification()) {
        isHandlingCall = true;
        interruptions.acceptNotification(words[0]);
        try {
          dispatchCall(listener, words);
        } catch (IOException | RuntimeException e) {
          if (firstFailure.get() == null
              && (e instanceof RuntimeException || !awaitCallerExit(listener, words[0]))) {
            firstFailure.compareAndSet(null, e);
          }
          Notification.continueCall(listener, words);
        }
        isHandlingCall = false;
      }
    } catch (Error e) {
      // The intercepted calls now fail with ENOSYS, which is no fault of the target.
      firstFailure.compareAndSet(null, new IOException(e));
      throw e;
    }
  }

  /**
   * Returns whether the caller was killed, which makes a handler fail harmlessly. The threads of a
   * killed process exit one by one, so its descriptors may be gone while the caller still waits.
   */
  private static boolean awaitCallerExit(Listener listener, long id) {
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    while (listener.isPending(id) && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return !listener.isPending(id);
  }

  private void dispatchCall(Listener listener, long[] words) throws IOException {
    Subscription subscription = subscriptionsByNumber.get((int) words[2]);
    if (subscription == null || (int) (words[2] >>> Integer.SIZE) != Listener.AUDIT_ARCH_X86_64) {
      throw new IOException("the target runs a 32-bit program");
    }
    subscription.handler().handleCall(new Notification(listener, subscription.call(), words));
  }

  /** Returns whether a thread of the node sleeps only because a handler is running. */
  public boolean isHandlingCall() {
    return isHandlingCall;
  }

  /**
   * Throws if a call has run without its handler, after which no fault is reliable.
   *
   * @throws InvalidInputException if a handler has refused the target
   */
  public void checkFailure() {
    Exception failure = firstFailure.get();
    if (failure instanceof InvalidInputException) {
      throw new InvalidInputException(String.valueOf(failure.getMessage()));
    } else if (failure != null) {
      throw new InterceptionException(failure.toString());
    }
  }
}
