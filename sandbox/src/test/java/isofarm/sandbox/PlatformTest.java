package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jna.Native;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/** Runs a JVM with fewer rights than the test has. */
@Timeout(300)
class PlatformTest {
  @TempDir static Path directory;
  private static String launcher;
  private static String classPath;

  /** The copy of the class path is readable for a user without privileges. */
  @BeforeAll
  static void prepareDirectory() throws Exception {
    launcher = Programs.compileProgram(directory, "restrict").toString();
    List<String> entries = new ArrayList<>();
    for (Class<?> type :
        List.of(
            Sandbox.class,
            ChildJvm.class,
            Native.class,
            ClassReader.class,
            ClassNode.class,
            Remapper.class)) {
      Path source = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
      entries.add(directory.resolve("entry" + entries.size()).toString());
      Programs.runNatively(
          directory, List.of("cp", "-r", source.toString(), entries.get(entries.size() - 1)));
    }
    classPath = String.join(":", entries);
    Programs.runNatively(directory, List.of("chmod", "-R", "a+rX", "."));
  }

  private static String runRestricted(String refusedCalls, List<String> arguments)
      throws Exception {
    List<String> command = new ArrayList<>(List.of(launcher, refusedCalls));
    command.addAll(ChildJvm.createCommand(classPath, arguments.toArray(String[]::new)));
    return Programs.runNatively(directory, command).output();
  }

  @Test
  void userWithoutPrivilegesGetsTheSameResults() throws Exception {
    List<String> cases = ConformanceTest.listCases(directory);
    List<String> arguments = new ArrayList<>(List.of("run"));
    arguments.addAll(cases);

    assertThat(runRestricted("", arguments)).isEqualTo(ChildJvm.runCases(cases));
  }

  @ParameterizedTest
  @CsvSource({
    "chmod d 500; syncfs; chmod d 700; unlink d/c",
    "syncfs; create d/e; chmod d 500",
    "syncfs; append d/c x 1; rename d e; chmod e 0",
    "chmod d 500; syncfs; chmod d 700; unlink d/c; rmdir d"
  })
  void powerLossOfAUserWithoutPrivilegesRestoresAProtectedDirectory(String text) throws Exception {
    String program = Programs.compileProgram(directory, "operations").toString();

    assertThat(runRestricted("", List.of("lose-power", program, "mkdir d; create d/c; " + text)))
        .isEqualTo("a=a b=b d/ d/c=");
  }

  /** Runs a JVM without privileges under the shipped profile, less the rules of {@code omitted}. */
  private static String runUnderProfile(String omitted, List<String> arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "python3",
                Path.of(PlatformTest.class.getResource("/programs/load_profile.py").toURI())
                    .toString(),
                Path.of("../examples/kubernetes/seccomp.json").toAbsolutePath().toString(),
                omitted,
                launcher,
                ""));
    command.addAll(ChildJvm.createCommand(classPath, arguments.toArray(String[]::new)));
    return Programs.runNatively(directory, command).output();
  }

  @Test
  void shippedSeccompProfileGivesTheSameResults() throws Exception {
    List<String> cases = ConformanceTest.listCases(directory);
    List<String> arguments = new ArrayList<>(List.of("run"));
    arguments.addAll(cases);

    assertThat(runUnderProfile("no rule", arguments)).isEqualTo(ChildJvm.runCases(cases));
  }

  @Test
  void userWithoutPrivilegesRestoresSnapshotsUnderTheShippedProfile() throws Exception {
    List<String> cases = SnapshotTest.listCases(directory);
    List<String> arguments = new ArrayList<>(List.of("restore"));
    arguments.addAll(cases);

    assertThat(runUnderProfile("no rule", arguments)).isEqualTo(ChildJvm.restoreCases(cases));
  }

  @Test
  void profileWithoutTheRulesOfTheSandboxIsNamedAsACause() throws Exception {
    assertThat(runUnderProfile("sandbox", List.of("probe")))
        .startsWith("the sandbox cannot create the user, PID, mount and network namespaces")
        .contains("a seccomp filter restricts isofarm", "seccomp.json");
  }

  /** The first row has what Docker's default profile refuses of the sandbox's calls. */
  @ParameterizedTest
  @CsvSource({
    "unshare mount personality, 'create the user, PID, mount and network namespaces'",
    "mount, mount its private /tmp",
    "personality, disable address space randomization",
    "ptrace, trace a child process",
    "seccomp, install its seccomp filter"
  })
  void refusedCallMakesTheSandboxUnavailableWithItsCause(String refusedCalls, String cause)
      throws Exception {
    assertThat(runRestricted(refusedCalls, List.of("probe")))
        .startsWith("the sandbox cannot " + cause)
        .endsWith("Operation not permitted)\n0 processes remain\n");
  }
}
