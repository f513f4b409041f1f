package isofarm.target.syscall;

import static java.util.Objects.requireNonNull;

import com.sun.jna.Function;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.StringArray;
import isofarm.target.DaemonThreadFactory;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * A child that posix_spawn(3) started. {@link ProcessBuilder#start} cannot run on a filtered
 * thread: it may create a pooled reaper thread, which would keep the filter and pass it on to other
 * threads of this JVM.
 */
final class SpawnedProcess extends Process {
  /** The size of glibc's posix_spawn_file_actions_t. */
  private static final int FILE_ACTIONS_SIZE = 80;

  private static final int SIGNAL_EXIT_BASE = 128;

  /** Chooses the thread that calls posix_spawn. */
  @FunctionalInterface
  interface SpawnExecutor {
    int executeSpawn(IntSupplier spawn) throws IOException;
  }

  private final int pid;
  private final InputStream output;
  private final CountDownLatch exit = new CountDownLatch(1);
  private final CompletableFuture<Process> exitFuture = new CompletableFuture<>();
  private volatile int exitCode;

  private SpawnedProcess(int pid, InputStream output) {
    this.pid = pid;
    this.output = output;
  }

  /**
   * Starts the command of {@code builder} with its directory and environment. Standard error joins
   * standard output, and standard input stays open and empty.
   */
  static Process spawnProcess(ProcessBuilder builder, SpawnExecutor executor) throws IOException {
    int[] inputPipe = {-1, -1};
    int[] outputPipe = {-1, -1};
    Memory actions = new Memory(FILE_ACTIONS_SIZE);
    editFileActions("init", actions);
    try {
      Libc.checkResult("pipe2", Libc.pipe2(inputPipe, Libc.O_CLOEXEC));
      Libc.checkResult("pipe2", Libc.pipe2(outputPipe, Libc.O_CLOEXEC));
      editFileActions("adddup2", actions, inputPipe[0], 0);
      editFileActions("adddup2", actions, outputPipe[1], 1);
      editFileActions("adddup2", actions, outputPipe[1], 2);
      editFileActions("addclosefrom_np", actions, 3);
      editFileActions(
          "addchdir_np", actions, requireNonNull(builder.directory()).getAbsolutePath());
      int[] pid = {0};
      String[] command = builder.command().toArray(String[]::new);
      String[] environment =
          builder.environment().entrySet().stream()
              .map(variable -> variable.getKey() + "=" + variable.getValue())
              .toArray(String[]::new);
      // JNA would copy a String to a Memory, and so might start its cleaner on the filtered thread.
      byte[] program = Native.toByteArray(command[0]);
      Object[] arguments = {
        pid, program, actions, null, new StringArray(command), new StringArray(environment)
      };
      Function spawn = findFunction("posix_spawnp");
      InputStream output = new FileInputStream(StandardPipes.getDescriptorFile(outputPipe[0]));
      try {
        checkErrno(command[0], executor.executeSpawn(() -> spawn.invokeInt(arguments)));
      } catch (IOException | RuntimeException e) {
        output.close();
        throw e;
      }
      SpawnedProcess process = new SpawnedProcess(pid[0], output);
      int input = inputPipe[1];
      inputPipe[1] = -1;
      new DaemonThreadFactory("process-reaper").newThread(() -> process.reapChild(input)).start();
      return process;
    } finally {
      for (int descriptor : new int[] {inputPipe[0], inputPipe[1], outputPipe[0], outputPipe[1]}) {
        Libc.close(descriptor);
      }
      editFileActions("destroy", actions);
    }
  }

  private static void editFileActions(String operation, Object... arguments) throws IOException {
    String name = "posix_spawn_file_actions_" + operation;
    checkErrno(name, findFunction(name).invokeInt(arguments));
  }

  private static Function findFunction(String name) {
    try {
      return Function.getFunction(Platform.C_LIBRARY_NAME, name);
    } catch (UnsatisfiedLinkError e) {
      throw new InterceptionException("the C library lacks " + name);
    }
  }

  private static void checkErrno(String subject, int errno) throws IOException {
    if (errno != 0) {
      throw new IOException(subject + ": " + Libc.strerror(errno));
    }
  }

  private void reapChild(int inputDescriptor) {
    int[] status = {0};
    int result;
    do {
      result = Libc.waitpid(pid, status, 0);
    } while (result < 0 && Native.getLastError() == Libc.EINTR);
    // WTERMSIG and WEXITSTATUS of wait(2).
    int signal = status[0] & 0x7f;
    exitCode = signal == 0 ? (status[0] >> 8) & 0xff : SIGNAL_EXIT_BASE + signal;
    Libc.close(inputDescriptor);
    exit.countDown();
    exitFuture.complete(this);
  }

  @Override
  public CompletableFuture<Process> onExit() {
    return exitFuture.copy();
  }

  @Override
  public long pid() {
    return pid;
  }

  @Override
  public InputStream getInputStream() {
    return output;
  }

  @Override
  public InputStream getErrorStream() {
    return InputStream.nullInputStream();
  }

  @Override
  public OutputStream getOutputStream() {
    return OutputStream.nullOutputStream();
  }

  @Override
  public boolean isAlive() {
    return exit.getCount() > 0;
  }

  @Override
  public int waitFor() throws InterruptedException {
    exit.await();
    return exitCode;
  }

  @Override
  public boolean waitFor(long timeout, TimeUnit unit) throws InterruptedException {
    return exit.await(timeout, unit);
  }

  @Override
  public int exitValue() {
    if (isAlive()) {
      throw new IllegalThreadStateException("process " + pid + " has not exited");
    }
    return exitCode;
  }

  @Override
  public void destroy() {
    ProcessHandle.of(pid).filter(handle -> isAlive()).ifPresent(ProcessHandle::destroy);
  }
}
