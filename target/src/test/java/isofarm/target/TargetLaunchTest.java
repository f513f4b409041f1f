package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import isofarm.base.InconclusiveException;
import isofarm.config.FaultTolerance;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.shim.Feature;
import isofarm.standin.StandinCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class TargetLaunchTest {
  @TempDir Path workDirectory;
  @TempDir Path scriptDirectory;

  /** Returns a target that runs {@code script} in a shell, with the stand-in's command as "$@". */
  private static TargetSpec createWrapperSpec(
      Path directory, String script, Duration startTimeout) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, "wrapper"));
    command.addAll(StandinCommand.build());
    return new TargetSpec(
        Protocol.RESP,
        command,
        directory.toString(),
        Map.of("ADMIN_PORT", "{port:admin}"),
        null,
        Map.of(),
        startTimeout,
        Duration.ofSeconds(60),
        Duration.ofMillis(300),
        null,
        null,
        1,
        null,
        List.of(),
        null,
        Map.of(),
        new FaultTolerance(),
        Map.of(),
        null,
        List.of());
  }

  private Target openWrapper(String script) {
    return Targets.openTarget(
        createWrapperSpec(scriptDirectory, script, Duration.ofSeconds(60)), workDirectory);
  }

  /**
   * Returns whether any process whose identifier the script wrote to the file "pids" still runs.
   */
  private boolean hasRunningProcess() throws IOException {
    for (String pid : Files.readAllLines(scriptDirectory.resolve("pids"))) {
      if (ProcessHandle.of(Long.parseLong(pid))
          .flatMap(process -> process.info().command())
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Children that ignore SIGTERM, leave the session, drop the environment, or do both. */
  private static final String PROCESS_TREE_SCRIPT =
      """
      (trap '' TERM; exec sleep 600) & echo $! >> pids
      (setsid sleep 600 & echo $! >> pids)
      (env -i sleep 600 & echo $! >> pids)
      (env -i setsid sleep 600 <&- >&- 2>&- & echo $! >> pids)
      "$@" & echo $! >> pids
      wait
      """;

  @Test
  void placeholdersAreSubstitutedInArgumentsAndEnvironment() throws Exception {
    try (Target target =
            openWrapper(
                "echo {port} {port:admin} $ADMIN_PORT {port:peer} {other} {data_dir} $(ls -A {data_dir}); exec \"$@\"");
        Instance instance = target.startInstance()) {
      await().until(() -> instance.readLog().endsWith("\n"));
      List<String> words = List.of(instance.readLog().strip().split(" "));

      assertThat(words).hasSize(6);
      assertThat(List.of(words.get(0), words.get(1), words.get(3)))
          .doesNotHaveDuplicates()
          .allMatch(port -> port.matches("\\d+"));
      assertThat(words.get(2)).isEqualTo(words.get(1));
      assertThat(words.subList(4, 6))
          .containsExactly("{other}", instance.getDataDirectory().toString());
      assertThat(instance.getInfo().features()).containsExactlyInAnyOrder(Feature.values());
    }
    assertThat(workDirectory).isEmptyDirectory();
  }

  @Test
  void closingAnInstanceStopsItsWholeProcessTreeAndRemovesItsDirectory() throws Exception {
    try (Target target = openWrapper(PROCESS_TREE_SCRIPT)) {
      Instance instance = target.startInstance();
      assertThat(hasRunningProcess()).isTrue();

      instance.close();

      assertThat(hasRunningProcess()).isFalse();
      assertThat(instance.getDataDirectory()).doesNotExist();
    }
  }

  @Test
  void killedInstanceLeavesNoTemporaryFileAndOnlyOthersSharedMemory() throws Exception {
    Path foreignFile =
        Files.write(Files.createTempFile(Path.of("/dev/shm"), "isofarm-test-", ""), new byte[1]);
    Path ownFile = Path.of(foreignFile + "-own");
    Files.writeString(
        scriptDirectory.resolve("leak.py"),
        """
        import ctypes, mmap, os, subprocess, sys, tempfile
        mappings = []
        for path in sys.argv[1:3]:
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
            os.ftruncate(descriptor, 1)
            mappings.append(mmap.mmap(descriptor, 1))
        print(tempfile.mkstemp()[1], ctypes.CDLL(None).shmget(0, 1, 0o600), flush=True)
        subprocess.run(sys.argv[3:])
        """);
    try (Target target =
        openWrapper("exec python3 leak.py %s %s \"$@\" > leaks".formatted(foreignFile, ownFile))) {
      Instance instance = target.startInstance();
      String[] leaks = Files.readString(scriptDirectory.resolve("leaks")).strip().split(" ", -1);
      Pattern segmentRow = Pattern.compile("(?m)^ +0 +" + leaks[1] + " ");
      assertThat(List.of(ownFile, Path.of(leaks[0]))).allMatch(Files::exists);
      assertThat(Files.readAllLines(Path.of("/proc/sysvipc/shm")))
          .anyMatch(segmentRow.asPredicate());
      instance.close();
      assertThat(List.of(ownFile, Path.of(leaks[0]))).noneMatch(Files::exists);
      assertThat(Files.readAllLines(Path.of("/proc/sysvipc/shm")))
          .noneMatch(segmentRow.asPredicate());
      assertThat(foreignFile).exists();
    } finally {
      Files.deleteIfExists(foreignFile);
      Files.deleteIfExists(ownFile);
    }
  }

  /** Holds an instance until it is killed. */
  static final class ParentProcess {
    public static void main(String[] arguments) throws InterruptedException {
      TargetSpec spec =
          createWrapperSpec(Path.of(arguments[0]), PROCESS_TREE_SCRIPT, Duration.ofSeconds(60));
      Targets.openTarget(spec, Path.of(arguments[1])).startInstance();
      System.out.println("ready");
      Thread.sleep(120_000);
    }
  }

  @Test
  void sigkillOfTheParentLeavesNoProcessAndNoDirectory() throws Exception {
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ParentProcess.class.getName(),
                scriptDirectory.toString(),
                workDirectory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(parent.inputReader().readLine()).isEqualTo("ready");
      assertThat(hasRunningProcess()).isTrue();
    } finally {
      parent.destroyForcibly();
    }

    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !hasRunningProcess() && workDirectory.toFile().list().length == 0);
  }

  @Test
  void commandMayLeaveItsServerInTheBackground() throws Exception {
    try (Target target = openWrapper("setsid \"$@\" & echo $! >> pids")) {
      try (Instance instance = target.startInstance()) {
        instance.getDriver().checkHealth();
      }
      assertThat(hasRunningProcess()).isFalse();
    }
  }

  @Test
  void missingProgramIsOneClearFailure() {
    try (Target target =
        Targets.openTarget(
            TargetSpec.forCommand(List.of("./no-such-server", "{port}")), workDirectory)) {
      assertThatThrownBy(target::startInstance)
          .isInstanceOf(InconclusiveException.class)
          .hasMessageContainingAll("did not start", "./no-such-server", "No such file");
    }
  }

  @Test
  void earlyExitIsReportedWithItsCodeAndLog() {
    try (Target target = openWrapper("echo bad configuration >&2; exit 7")) {
      assertThatThrownBy(target::startInstance)
          .hasMessageContainingAll("exited with code 7", "log: bad configuration");
    }
  }

  @Test
  void serverThatNeverListensFailsAtTheStartTimeout() throws Exception {
    TargetSpec spec =
        createWrapperSpec(
            scriptDirectory, "echo $$ >> pids; exec sleep 600", Duration.ofSeconds(1));
    try (Target target = Targets.openTarget(spec, workDirectory)) {
      assertThatThrownBy(target::startInstance)
          .hasMessageContainingAll("start_timeout", "nothing listens");
      assertThat(hasRunningProcess()).isFalse();
    }
  }

  @Test
  void foreignListenerGetsNoRequestAndTheStartMovesToAnotherPort() throws Exception {
    // The first attempt publishes its port and never listens, so that this test can take the port.
    try (Target target =
        openWrapper("[ -e port ] && exec \"$@\"; echo {port} > new; mv new port; exec sleep 600")) {
      ExecutorService thread = Executors.newSingleThreadExecutor();
      Future<Instance> start = thread.submit(() -> target.startInstance());
      thread.shutdown();
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> Files.exists(scriptDirectory.resolve("port")));
      int port = Integer.parseInt(Files.readString(scriptDirectory.resolve("port")).strip());

      try (ServerSocket foreign = new ServerSocket(port, 8, InetAddress.getLoopbackAddress());
          Socket connection = foreign.accept();
          Instance instance = start.get()) {
        assertThat(connection.getInputStream().readAllBytes()).isEmpty();
        instance.getDriver().checkHealth();
      }
    }
  }

  @Test
  void portThatTheServerClosesAgainIsNotForeign() throws Exception {
    Files.writeString(
        scriptDirectory.resolve("listen_once.py"),
        """
        import select, socket, sys
        with socket.create_server(("127.0.0.1", int(sys.argv[1]))) as listener:
            select.select([listener], [], [])
        """);
    try (Target target =
            openWrapper("echo {port} >> starts; python3 listen_once.py {port}; exec \"$@\"");
        Instance instance = target.startInstance()) {
      instance.getDriver().checkHealth();

      assertThat(Files.readAllLines(scriptDirectory.resolve("starts"))).hasSize(1);
    }
  }

  @Test
  void logIsBoundedAndKeepsItsEnd() throws Exception {
    try (Target target = openWrapper("seq 500000; exec \"$@\"");
        Instance instance = target.startInstance()) {
      await().until(() -> instance.readLog().endsWith("499999\n500000\n"));
      assertThat(instance.readLog()).hasSizeLessThan(40_000).contains("earlier bytes omitted");
    }
  }

  @Test
  void keptDataOutlivesTheTarget() throws Exception {
    Path dataDirectory;
    TargetSpec spec =
        createWrapperSpec(
            scriptDirectory,
            "echo started; touch {data_dir}/table; exec \"$@\"",
            Duration.ofSeconds(60));
    try (Target target = Targets.openTarget(spec, workDirectory, true);
        Instance instance = target.startInstance()) {
      dataDirectory = instance.getDataDirectory();
    }

    assertThat(dataDirectory.resolve("table")).exists();
    assertThat(dataDirectory.resolveSibling("target.log")).content().contains("started");
  }

  /** Runs {@code statements} in the ready target, which then crashes, and returns their output. */
  private String runBeforeCrash(String statements) throws Exception {
    return runUntil(statements, () -> !hasRunningProcess());
  }

  private String runUntil(String statements, Callable<Boolean> stopCondition) throws Exception {
    Files.writeString(
        scriptDirectory.resolve("crash.py"),
        """
        import ctypes, mmap, os, subprocess, sys, time
        subprocess.Popen(sys.argv[1:])
        while not os.path.exists("ready"):
            time.sleep(0.01)
        %s
        os._exit(1)
        """
            .formatted(statements));
    try (Target target = openWrapper("echo $$ > pids; exec python3 -u crash.py \"$@\" > output");
        Instance instance = target.startInstance()) {
      instance.getDriver().checkHealth();
      Files.createFile(scriptDirectory.resolve("ready"));
      await().atMost(Duration.ofSeconds(60)).until(stopCondition);
    }
    return Files.readString(scriptDirectory.resolve("output")).strip();
  }

  @Test
  void crashLeavesNoSegmentThatWasCreatedAfterTheStart() throws Exception {
    String id = runBeforeCrash("print(ctypes.CDLL(None).shmget(0, 1, 0o600))");

    assertThat(id).matches("\\d+");
    assertThat(Files.readAllLines(Path.of("/proc/sysvipc/shm")))
        .noneMatch(Pattern.compile("^ +0 +" + id + " ").asPredicate());
  }

  @Test
  void crashKeepsSharedFilesThatAreOpenElsewhereOrWereOnlyRead() throws Exception {
    Path openFile = Path.of("/dev/shm/isofarm-test-" + UUID.randomUUID());
    Path readFile = Path.of(openFile + "-read");
    Process holder =
        new ProcessBuilder(
                "sh",
                "-c",
                "until [ -e $0 ]; do sleep 0.05; done; exec cat 3< $0",
                openFile.toString())
            .start();
    try {
      runBeforeCrash(
          "mappings = [os.ftruncate(file := os.open(name, os.O_RDWR | os.O_CREAT), 1) or mmap.mmap(file, 1, prot=mode) for name, mode in [('%s', 3), ('%s', 1)]]; time.sleep(3)"
              .formatted(openFile, readFile));
    } finally {
      holder.destroy();
    }

    assertThat(List.of(Files.deleteIfExists(openFile), Files.deleteIfExists(readFile)))
        .containsOnly(true);
  }

  @Test
  void stopKeepsASharedFileThatTheTargetHasUnmapped() throws Exception {
    Path file = Path.of("/dev/shm/isofarm-test-" + UUID.randomUUID());

    runUntil(
        "file = os.open('%s', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 1); mapping = mmap.mmap(file, 1); time.sleep(3); mapping.close(); open('unmapped', 'w'); time.sleep(600)"
            .formatted(file),
        () -> Files.exists(scriptDirectory.resolve("unmapped")));

    assertThat(Files.deleteIfExists(file)).isTrue();
  }

  @Test
  void crashRemovesOnlyTheSharedFileThatTheTargetHadMappedForSeconds() throws Exception {
    Path ownFile = Path.of("/dev/shm/isofarm-test-" + UUID.randomUUID());
    Path unmappedFile = Path.of(ownFile + "-unmapped");

    runBeforeCrash(
        "open('%s', 'w'); file = os.open('%s', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 1); mapping = mmap.mmap(file, 1); time.sleep(5)"
            .formatted(unmappedFile, ownFile));

    assertThat(List.of(Files.deleteIfExists(ownFile), Files.deleteIfExists(unmappedFile)))
        .containsExactly(false, true);
  }

  @Test
  @ExpectedToFail(value = "known-27", withExceptions = AssertionError.class)
  void crashLeavesNoSharedFileThatWasCreatedAfterTheStart() throws Exception {
    Path file = Path.of("/dev/shm/isofarm-test-" + UUID.randomUUID());

    runBeforeCrash(
        "file = os.open('%s', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 1); mapping = mmap.mmap(file, 1)"
            .formatted(file));

    assertThat(Files.deleteIfExists(file)).isFalse();
  }

  @Test
  void sigtermThatAlsoStopsIsofarmIsNoCrash() throws Exception {
    try (Target target = openWrapper("echo $$ > pids; exec \"$@\"");
        Instance instance = target.startInstance()) {
      long pid = Long.parseLong(Files.readString(scriptDirectory.resolve("pids")).strip());
      ProcessHandle server = ProcessHandle.of(pid).orElseThrow();
      server.destroy();
      server.onExit().get();
      FutureTask<Void> check =
          new FutureTask<>(
              () -> {
                instance.getDriver().checkHealth();
                return null;
              });
      Thread thread = new Thread(check);
      thread.start();
      while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }

      // A worker's shutdown hook interrupts its slots.
      thread.interrupt();

      assertThatThrownBy(check::get).hasCauseInstanceOf(InterruptedException.class);
    }
  }
}
