package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.disk.LossPattern;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The program of the JVMs that tests start, to kill them or to restrict them. */
public final class ChildJvm {
  private ChildJvm() {}

  static List<String> createCommand(String classPath, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-cp",
                classPath,
                ChildJvm.class.getName()));
    command.addAll(List.of(arguments));
    return command;
  }

  /**
   * The arguments are {@code hold}, {@code probe}, {@code lose-power} and a {@link DiskScript}, or
   * {@code run} or {@code restore} and cases of the C programs.
   */
  public static void main(String[] arguments) throws Exception {
    switch (arguments[0]) {
      case "hold" -> {
        Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1));
        Programs.startNode(sandbox, "sh", "-c", "sleep 7003 & wait");
        sandbox.runFor(SECOND);
        sandbox.takeSnapshot();
        sandbox.restoreSnapshot();
        System.out.println("started");
        System.in.read();
      }
      case "probe" -> {
        System.out.println(Sandbox.findUnavailabilityCause().orElse("available"));
        System.out.println(ProcessHandle.current().descendants().count() + " processes remain");
      }
      case "lose-power" -> {
        Path program = Path.of(arguments[1]);
        try (Sandbox sandbox =
            Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(program)))) {
          DiskScript script = new DiskScript(sandbox, program, arguments[2]);
          System.out.print(script.runScript() + script.losePower(LossPattern.ALL));
        }
      }
      case "restore" ->
          System.out.print(restoreCases(List.of(arguments).subList(1, arguments.length)));
      default -> System.out.print(runCases(List.of(arguments).subList(1, arguments.length)));
    }
  }

  static String runCases(List<String> cases) throws Exception {
    StringBuilder results = new StringBuilder();
    for (String testCase : cases) {
      String[] command = testCase.split(" ", -1);
      try (Sandbox sandbox =
          Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(Path.of(command[0]))))) {
        results.append(Programs.runCommand(sandbox, command)).append('\n');
      }
    }
    return results.toString();
  }

  /** Returns the output of each case after the second restore of its snapshot. */
  static String restoreCases(List<String> cases) throws Exception {
    StringBuilder results = new StringBuilder();
    for (String testCase : cases) {
      List<String> command = List.of(testCase.split(" ", -1));
      SandboxOptions options =
          SandboxOptions.ofSeed(1).withSharedPaths(List.of(Path.of(command.get(0))));
      results.append(
          new SnapshotScript(options, command).runWithSnapshot(SECOND, 1, 1, 1).get(2).output());
    }
    return results.toString();
  }
}
