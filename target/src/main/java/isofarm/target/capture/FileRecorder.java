package isofarm.target.capture;

import isofarm.base.InconclusiveException;
import isofarm.target.syscall.CallHandler;
import isofarm.target.syscall.Notification;
import isofarm.target.syscall.SystemCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Records the absolute paths that a target opens or executes. Thread-safe. */
final class FileRecorder implements CallHandler {
  private static final int AT_FDCWD = -100;

  /** O_WRONLY and O_RDWR. */
  private static final int WRITE_FLAGS = 3;

  final Set<Path> readPaths = ConcurrentHashMap.newKeySet();
  final Set<Path> writtenPaths = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Exception failure;

  @Override
  public Set<SystemCall> getCalls() {
    return Set.of(SystemCall.ANY_OPEN, SystemCall.ANY_OPENAT, SystemCall.EXECVE);
  }

  @Override
  public void handleCall(Notification call) {
    try {
      recordPath(call);
    } catch (IOException | InvalidPathException e) {
      failure = call.isPending() ? e : failure;
    }
    call.continueCall();
  }

  /** Throws {@link InconclusiveException} if a path was not recorded. */
  void checkFailure() {
    Exception cause = failure;
    if (cause != null) {
      throw new InconclusiveException("cannot record the files that it opens: " + cause);
    }
  }

  private void recordPath(Notification call) throws IOException {
    // The thread that installs the filter belongs to this process.
    if (!Files.exists(Path.of("/proc/self/task/" + call.getThreadId()))) {
      int pathIndex = call.getCall() == SystemCall.ANY_OPENAT ? 1 : 0;
      int descriptor = pathIndex == 1 ? (int) call.getArgument(0) : AT_FDCWD;
      Path path = Path.of(call.readString(call.getArgument(pathIndex)));
      if (!path.isAbsolute()) {
        String link = descriptor == AT_FDCWD ? "cwd" : "fd/" + descriptor;
        path = Files.readSymbolicLink(call.getProcessFile(link)).resolve(path);
      }
      boolean isWrite =
          call.getCall() != SystemCall.EXECVE
              && (call.getArgument(pathIndex + 1) & WRITE_FLAGS) != 0;
      (isWrite ? writtenPaths : readPaths).add(path);
    }
  }
}
