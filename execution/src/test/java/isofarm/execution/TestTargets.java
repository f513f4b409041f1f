package isofarm.execution;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.FaultTolerance;
import isofarm.config.FaultType;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.StandinCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Targets and schedules for tests. */
public final class TestTargets {
  public static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  private TestTargets() {}

  public static TargetSpec createSpec(List<String> command, Duration statementTimeout) {
    return new TargetSpec(
        Protocol.RESP,
        command,
        Path.of("").toAbsolutePath().toString(),
        Map.of(),
        null,
        Map.of(),
        LONG_TIMEOUT,
        statementTimeout,
        LONG_TIMEOUT,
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

  /** Returns a {@link ThreadedServer} with {@code properties} such as {@code waits=true}. */
  public static TargetSpec createThreadedSpec(Duration statementTimeout, String... properties)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1"));
    Arrays.stream(properties).forEach(property -> command.add("-D" + property));
    Path classPath =
        Path.of(ThreadedServer.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Collections.addAll(
        command, "-cp", classPath.toString(), ThreadedServer.class.getName(), "{port}");
    return createSpec(command, statementTimeout);
  }

  /**
   * Returns mirror_server.py with the faults of processes and links that {@code nodeCount} nodes
   * allow.
   */
  public static TargetSpec createMirrorSpec(int nodeCount, Duration statementTimeout, String option)
      throws Exception {
    Path script = Path.of(TestTargets.class.getResource("/mirror_server.py").toURI());
    return createSpec(
            List.of(
                "python3",
                script.toString(),
                "{port}",
                "{data_dir}",
                "{port:peer}",
                option.equals("real-ports") ? "{addresses:peer}" : "{proxies:peer}",
                option),
            statementTimeout)
        .withNodesAndFaults(
            nodeCount,
            nodeCount == 1
                ? List.of(FaultType.KILL, FaultType.PAUSE)
                : List.of(FaultType.KILL, FaultType.PAUSE, FaultType.PARTITION));
  }

  /** Compiles the resource {@code sourceName} into {@code directory}, and returns the program. */
  public static Path compileServer(String sourceName, Path directory) throws Exception {
    Path source = Path.of(TestTargets.class.getResource("/" + sourceName).toURI());
    Path program = directory.resolve("server");
    Process compiler =
        new ProcessBuilder(
                "gcc", "-g", "-w", "-pthread", "-o", program.toString(), source.toString())
            .inheritIO()
            .start();
    assertThat(compiler.waitFor()).isZero();
    return program;
  }

  /** Returns the stand-in with space-separated {@code arguments}. */
  public static TargetSpec createStandinSpec(String arguments) {
    return createSpec(StandinCommand.build(arguments.split(" ")), LONG_TIMEOUT);
  }

  /**
   * Parses lines such as {@code 2 PUT x 1 -> +OK ~3}: session, request, reply (default +OK; nil, or
   * a bare value) and delay. A bare BEGIN is serializable. A trailing {@code &} marks a raced step.
   */
  public static List<Step> parseSteps(String text) {
    Pattern syntax =
        Pattern.compile(
            "(\\d+) (\\w+)(?: (\\w+))?(?: (\\w+))?(?: -> ([^~&]+?))?(?: ~(\\d+))?( &)?");
    List<Step> steps = new ArrayList<>();
    for (String line : text.strip().lines().toList()) {
      Matcher matcher = syntax.matcher(line.strip());
      assertThat(matcher.matches()).as(line).isTrue();
      Action action =
          parseAction(
              matcher.group(2),
              Objects.requireNonNullElse(matcher.group(3), ""),
              Objects.requireNonNullElse(matcher.group(4), ""));
      steps.add(
          new Step(
              Integer.parseInt(matcher.group(1)),
              action,
              parseReply(Objects.requireNonNullElse(matcher.group(5), "+OK")),
              Integer.parseInt(Objects.requireNonNullElse(matcher.group(6), "0")),
              matcher.group(7) != null,
              null));
    }
    return steps;
  }

  private static Action parseAction(String name, String first, String second) {
    return switch (name) {
      case "seed" -> new Action.Seed(Integer.parseInt(first));
      case "awaitreplies" -> new Action.AwaitReplies();
      case "sleep" -> new Action.Sleep(Integer.parseInt(first));
      case "connect" -> new Action.Connect(Integer.parseInt(first));
      case "kill" -> new Action.Kill(Integer.parseInt(first));
      case "killafter" -> new Action.Kill(Integer.parseInt(first), false, Integer.parseInt(second));
      case "delaymessage" ->
          new Action.Stall(Integer.parseInt(first), Integer.parseInt(second), 0, true);
      case "powerloss" -> new Action.Kill(Integer.parseInt(first), true);
      case "holdwrite" ->
          new Action.HoldWrite(Integer.parseInt(first), Integer.parseInt(second), 1);
      case "holdsync" -> new Action.HoldSync(Integer.parseInt(first), Integer.parseInt(second), 1);
      case "release" -> new Action.ReleaseDisk(Integer.parseInt(first));
      case "shiftclock" -> new Action.ShiftClock(Integer.parseInt(first), Integer.parseInt(second));
      case "restoreclock" -> new Action.RestoreClock(Integer.parseInt(first));
      case "start" -> new Action.Start(Integer.parseInt(first));
      case "pause" -> new Action.Pause(Integer.parseInt(first));
      case "resume" -> new Action.Resume(Integer.parseInt(first));
      case "await" ->
          new Action.AwaitRecovery(
              Integer.parseInt(first),
              second.isEmpty() ? (int) LONG_TIMEOUT.toMillis() : Integer.parseInt(second));
      case "stall" -> new Action.Stall(Integer.parseInt(first), Integer.parseInt(second), 0);
      case "heal" -> new Action.Heal(Integer.parseInt(first), Integer.parseInt(second));
      case "reset" -> new Action.Reset(Integer.parseInt(first), Integer.parseInt(second));
      case "clear" -> new Action.Clear();
      case "disconnect" -> new Action.Disconnect();
      case "BEGIN" -> new Request(Verb.BEGIN, first.isEmpty() ? "serializable" : first, "");
      default -> new Request(Verb.valueOf(name), first, second);
    };
  }

  private static Reply parseReply(String text) {
    return switch (text.charAt(0)) {
      case '+' -> new Reply.Status(text.substring(1));
      case '-' -> new Reply.Failure(text.substring(1));
      default -> text.equals("nil") ? Reply.NIL : new Reply.Value(text);
    };
  }
}
