package isofarm.target.sandbox;

import isofarm.sandbox.Sandbox;
import isofarm.target.Transport;
import isofarm.target.process.DirectoryCopy;
import isofarm.target.process.ProcessLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** One use of a sandbox, with what its nodes and their clients share. */
final class SandboxHost implements AutoCloseable {
  /**
   * These identify a shell, a login, a machine or its temporary directory. They configure no
   * target, and would only make executions differ.
   */
  private static final Pattern OMITTED_VARIABLE =
      Pattern.compile(
          "_|(OLD)?PWD|SHLVL|TMPDIR|TERM|LS_COLORS|LC_.*|HOSTNAME|SSH_.*|XDG_SESSION_.*"
              + "|INVOCATION_ID|JOURNAL_STREAM|SYSTEMD_EXEC_PID|ISOFARM_(PROGRAM|CONFIG|TRIAGE_LOG)");

  private final ProcessLauncher launcher;
  private final Consumer<Boolean> closeAction;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Sandbox sandbox;
  private final SandboxClock clock;
  private final ChannelSet channels;

  /** {@code closeAction} learns whether the sandbox can run again. */
  SandboxHost(ProcessLauncher launcher, Sandbox sandbox, Consumer<Boolean> closeAction) {
    this.closeAction = closeAction;
    this.launcher = launcher;
    this.sandbox = sandbox;
    clock = new SandboxClock(sandbox);
    channels = new ChannelSet(clock);
  }

  /** Returns the variables that each command inherits, as a native one does. */
  static Map<String, String> createEnvironment() {
    Map<String, String> environment = new TreeMap<>(System.getenv());
    environment.keySet().removeIf(OMITTED_VARIABLE.asMatchPredicate());
    // A suspended goroutine keeps its processor, so with one no other goroutine would run.
    environment.putIfAbsent("GOMAXPROCS", "4");
    // This replaces the LC_ALL of bin/isofarm, which would override a locale in target.env.
    environment.put("LANG", "C.UTF-8");
    return environment;
  }

  Sandbox getSandbox() {
    return sandbox;
  }

  SandboxClock getClock() {
    return clock;
  }

  ChannelSet getChannels() {
    return channels;
  }

  Transport openTransport() {
    return new SandboxTransport(sandbox, clock, channels);
  }

  UnaryOperator<String> getSecretMask() {
    return launcher.getSecretMask();
  }

  String maskSecrets(String text) {
    return launcher.maskSecrets(text);
  }

  /** Creates {@code guestDirectory}, which only its owner may enter, as PostgreSQL requires. */
  static void createDirectory(Sandbox sandbox, Path guestDirectory) throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectories(sandbox.getHostPath(guestDirectory)),
        PosixFilePermissions.fromString("rwx------"));
  }

  static void writeFiles(Sandbox sandbox, Map<Path, String> textsByGuestPath) throws IOException {
    for (Map.Entry<Path, String> file : new TreeMap<>(textsByGuestPath).entrySet()) {
      Files.writeString(sandbox.getHostPath(file.getKey()), file.getValue());
    }
  }

  /**
   * Copies the content of {@code guestDirectory} to {@code hostDirectory}, which outlasts the
   * sandbox.
   */
  void exportDirectory(Path guestDirectory, Path hostDirectory)
      throws IOException, InterruptedException {
    DirectoryCopy.copyDirectory(sandbox.getHostPath(guestDirectory), hostDirectory);
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      closeAction.accept(clock.stopClock());
    }
  }
}
