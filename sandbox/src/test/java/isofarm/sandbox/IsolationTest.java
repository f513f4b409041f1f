package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import isofarm.sandbox.error.SandboxException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class IsolationTest {
  @TempDir Path directory;

  private static Programs.Result runShell(Sandbox sandbox, String script) throws Exception {
    return Programs.runCommand(sandbox, "sh", "-c", script);
  }

  private static ProcessHandle findGuest(ProcessHandle jvm, String argument) {
    return jvm.descendants()
        .filter(process -> process.info().commandLine().orElse("").endsWith(argument))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isGone(ProcessHandle process) {
    // An orphan may remain a zombie, if the first process of a container does not reap it.
    return !process.isAlive() || process.info().command().isEmpty();
  }

  @Test
  void platformIsAvailable() {
    assertThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  @Test
  void temporaryDirectoriesArePrivate() throws Exception {
    String name = "isofarm-" + directory.getFileName();
    try (Sandbox first = Sandbox.create(SandboxOptions.ofSeed(1));
        Sandbox second = Sandbox.create(SandboxOptions.ofSeed(1))) {
      assertThat(
              runShell(first, "echo text > /tmp/" + name + " && echo > /dev/shm/" + name)
                  .exitCode())
          .isZero();

      assertThat(first.getHostPath(Path.of("/tmp", name))).hasContent("text");
      assertThat(Path.of("/tmp", name)).doesNotExist();
      assertThat(Path.of("/dev/shm", name)).doesNotExist();
      assertThat(runShell(second, "ls /dev/shm /tmp /var/tmp").output())
          .isEqualTo("/dev/shm:\n\n/tmp:\nsandbox-data\n\n/var/tmp:\n");
    }
  }

  @Test
  void mountsAndCopiesShowFilesOfTheHost() throws Exception {
    Path file =
        Files.writeString(
            Files.createDirectory(directory.resolve("nested")).resolve("file"), "text\n");
    SandboxOptions options =
        SandboxOptions.ofSeed(1)
            .withMount(directory, Path.of("/tmp/a/b"))
            .withMount(file, Path.of("/tmp/c"));
    try (Sandbox sandbox = Sandbox.create(options)) {
      sandbox.copyDirectory(directory, Sandbox.DATA_ROOT.resolve("copy"));

      assertThat(runShell(sandbox, "cat /tmp/a/b/nested/file /tmp/c copy/nested/file").output())
          .isEqualTo("text\n".repeat(3));
    }
  }

  /** The build directory is not below /tmp, unless the whole checkout is. */
  @ParameterizedTest
  @ValueSource(strings = {"mounted", "absolute", "relative"})
  void changesOfHostFilesArePrivate(String access) throws Exception {
    Path root =
        access.equals("mounted")
            ? directory
            : Files.createTempDirectory(Path.of("build").toAbsolutePath(), "host-");
    Files.writeString(root.resolve("old"), "old\n");
    Files.writeString(root.resolve("removed"), "");
    String script =
        (access.equals("relative") ? "cd $0; set ." : "set $0")
            + "; mkdir $1/state && echo new >> $1/old && rm $1/removed && cat $1/old && ls $1";
    List<Long> hashes = new ArrayList<>();

    for (int count = 0; count < 2; count++) {
      try (Sandbox sandbox =
          Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(root)))) {
        assertThat(Programs.runCommand(sandbox, "sh", "-c", script, root.toString()))
            .isEqualTo(new Programs.Result(0, "old\nnew\nold\nstate\n"));
        hashes.add(sandbox.getTraceHash());
      }
    }

    assertThat(root.toFile().list()).containsExactlyInAnyOrder("old", "removed");
    assertThat(root.resolve("old")).hasContent("old");
    assertThat(hashes.get(1)).isEqualTo(hashes.get(0));
  }

  @Test
  void changeOfAMountedFileIsPrivate() throws Exception {
    Path file = Files.writeString(directory.resolve("log"), "old\n");
    try (Sandbox sandbox =
        Sandbox.create(SandboxOptions.ofSeed(1).withMount(file, Path.of("/tmp/log")))) {
      assertThat(runShell(sandbox, "echo new >> /tmp/log; cat /tmp/log").output())
          .isEqualTo("old\nnew\n");
    }

    assertThat(file).hasContent("old");
  }

  @Test
  void wrapperMayRaiseTheLimitsThatTheSandboxHasLowered() throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      assertThat(
              runShell(
                  sandbox, "ulimit -n 65536 && ulimit -c unlimited && ulimit -n 99 && ulimit -n"))
          .isEqualTo(new Programs.Result(0, "99\n"));
    }
  }

  @Test
  void programWithLeakSanitizerCanExit() throws Exception {
    Path program = Programs.compileProgram(directory, "host", "-fsanitize=address");
    try (Sandbox sandbox =
        Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(program)))) {
      assertThat(Programs.runCommand(sandbox, program.toString(), "thread_order").exitCode())
          .isZero();
    }
  }

  @Test
  void portsAreSeparateFromTheHosts() throws Exception {
    Path server = Programs.compileProgram(directory, "server");
    try (ServerSocket hostSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Sandbox sandbox =
            Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(server)))) {
      int port = hostSocket.getLocalPort();
      assertThatThrownBy(() -> sandbox.openConnection(port)).isInstanceOf(ConnectException.class);

      Node node = Programs.startNode(sandbox, server.toString(), "" + port);
      sandbox.runFor(SECOND);

      assertThat(node.isRunning()).isTrue();
      sandbox.openConnection(port).close();
    }
  }

  @Test
  void idleTimeIsVirtual() throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      assertThat(runShell(sandbox, "sleep 36000; date +%s; exit 3"))
          .isEqualTo(new Programs.Result(3, "1900037000\n"));
    }
  }

  @Test
  void absentProgramIsAnIoExceptionAndLeavesTheSandboxUsable() throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      assertThatThrownBy(() -> Programs.startNode(sandbox, "absent-program"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("absent-program");

      assertThat(runShell(sandbox, "exit 0").exitCode()).isZero();
    }
  }

  @Test
  void killFromOutsideIsAnErrorOfTheSandbox() throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      Programs.startNode(sandbox, "sleep", "7001");
      sandbox.runFor(SECOND);
      findGuest(ProcessHandle.current(), "7001").destroyForcibly();

      assertThatThrownBy(() -> sandbox.runFor(8000 * SECOND)).isInstanceOf(SandboxException.class);
    }
  }

  @Test
  void closeEndsARunAndLeavesNoProcess() throws Exception {
    Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1));
    Programs.startNode(sandbox, "sh", "-c", "sleep 7002 & while :; do /bin/true; done");
    sandbox.runFor(10 * MILLISECOND);
    List<ProcessHandle> processes = ProcessHandle.current().descendants().toList();
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    CompletableFuture<Void> closing = hasStarted.thenRunAsync(sandbox::close);

    assertThatThrownBy(
            () ->
                sandbox.runUntil(
                    () -> hasStarted.complete(true) && hasStarted.isCancelled(), Long.MAX_VALUE))
        .isInstanceOf(InterruptedException.class);
    closing.join();

    assertThat(processes).hasSizeGreaterThanOrEqualTo(4).noneMatch(ProcessHandle::isAlive);
    assertThat(sandbox.getHostPath(Sandbox.DATA_ROOT)).doesNotExist();
  }

  @Test
  void interruptEndsARunWhoseThreadNeverStops() throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      Programs.startNode(sandbox, "sh", "-c", "while :; do :; done");
      Thread caller = Thread.currentThread();
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(caller::interrupt);

      assertThatThrownBy(() -> sandbox.runUntil(() -> false, Long.MAX_VALUE))
          .isInstanceOf(InterruptedException.class);
    }
  }

  @Test
  void killOfTheJvmLeavesNoProcess() throws Exception {
    Process jvm =
        new ProcessBuilder(ChildJvm.createCommand(System.getProperty("java.class.path"), "hold"))
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(jvm.inputReader().readLine()).isEqualTo("started");
      List<ProcessHandle> processes = jvm.descendants().toList();
      // The two processes of the namespaces, and the shell and its child with their templates.
      assertThat(processes).hasSize(6);

      jvm.destroyForcibly().waitFor();

      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> processes.stream().allMatch(IsolationTest::isGone));
    } finally {
      jvm.destroyForcibly();
    }
  }
}
