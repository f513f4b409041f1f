package isofarm.target.syscall;

import isofarm.base.UnattributedFailureException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices that an intercepted call may have failed with EINTR. Until the supervisor has received a
 * call, a signal cancels it, even on a regular file. The kernel then repeats it, unless the signal
 * has a handler without SA_RESTART. Thread-safe.
 */
public final class InterruptionMonitor implements CallHandler {
  private static final long SA_RESTART = 0x10000000;
  private static final long SIG_IGN = 1;

  /**
   * Requests to stop, which no step sends, and the signals that a thread causes itself: HUP, INT,
   * QUIT, ILL, TRAP, ABRT, BUS, FPE, SEGV, PIPE, TERM, XFSZ and SYS.
   */
  private static final Set<Integer> HARMLESS_SIGNALS =
      Set.of(1, 2, 3, 4, 5, 6, 7, 8, 11, 13, 15, 25, 31);

  /** Handlers are kept by executable, because a forked process inherits them. */
  private record Handler(String executable, int signal) {}

  private final Set<Handler> handlersWithoutRestart = new HashSet<>();
  private final Set<String> serverExecutables = new HashSet<>();
  private @Nullable Long expectedId;
  private boolean isSuspended;
  private @Nullable Handler interruptingHandler;

  @Override
  public Set<SystemCall> getCalls() {
    return Set.of(SystemCall.RT_SIGACTION);
  }

  @Override
  public synchronized void handleCall(Notification call) throws IOException {
    int signal = (int) call.getArgument(0);
    if (call.getArgument(1) != 0 && !HARMLESS_SIGNALS.contains(signal)) {
      // The kernel's struct sigaction starts with the handler and the flags.
      ByteBuffer action =
          ByteBuffer.wrap(call.readMemory(call.getArgument(1), 2 * Long.BYTES))
              .order(ByteOrder.nativeOrder());
      Handler handler = new Handler(readExecutable(call.getThreadId()), signal);
      if (action.getLong() > SIG_IGN) {
        if ((action.getLong() & SA_RESTART) == 0) {
          handlersWithoutRestart.add(handler);
        } else {
          handlersWithoutRestart.remove(handler);
        }
      }
    }
    call.continueCall();
  }

  /** Only the handlers of servers count, since a wrapping shell has one for SIGCHLD. */
  public synchronized void addServer(long pid) {
    serverExecutables.add(readExecutable(pid));
  }

  private static String readExecutable(long threadId) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + threadId + "/exe")).toString();
    } catch (IOException e) {
      return ""; // The thread has exited.
    }
  }

  /** A pause or a kill cancels calls too, without EINTR. */
  public synchronized void setSuspended(boolean suspended) {
    isSuspended = suspended;
    expectedId = null;
  }

  /** The kernel numbers the calls of one filter consecutively, so a gap is a cancelled call. */
  synchronized void acceptNotification(long id) {
    if (!isSuspended && expectedId != null && expectedId != id) {
      handlersWithoutRestart.stream()
          .filter(handler -> serverExecutables.contains(handler.executable()))
          .findAny()
          .ifPresent(handler -> interruptingHandler = handler);
    }
    expectedId = id + 1;
  }

  /**
   * Throws {@link UnattributedFailureException} if a call of a server may have failed with EINTR.
   */
  public synchronized void checkCalls() {
    if (interruptingHandler != null) {
      throw new UnattributedFailureException(
          "the target failed after a signal had interrupted an intercepted system call, which may have returned EINTR; let %s handle signal %d with SA_RESTART"
              .formatted(interruptingHandler.executable(), interruptingHandler.signal()));
    }
  }
}
