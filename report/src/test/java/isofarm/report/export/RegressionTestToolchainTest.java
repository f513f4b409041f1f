package isofarm.report.export;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Protocol;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.report.Cases;
import isofarm.report.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exported tests under the commands with which users build and run them. */
class RegressionTestToolchainTest {
  @TempDir private Path directory;

  @Test
  void goTestFailsOnABrokenBuildAfterAPassOnACorrectOne() throws Exception {
    List<Step> steps = new ArrayList<>(Cases.parseSteps(Cases.WRITE_SKEW));
    steps.add(0, new Step(0, new Action.Seed(1), Reply.OK, 0));
    writeFile(
        "case_test.go",
        ExportFormat.GO.exportCase(Cases.createCase("a", steps, Protocol.RESP, "1")));
    writeFile("go.mod", "module shim\n");
    writeFile("correct.yaml", "# correct\n");
    writeFile("broken.yaml", "# broken\n");
    // The arguments are: replay CASE --campaign FILE.
    Path launcher = writeFile("isofarm", "#!/bin/sh\ngrep -q correct \"$4\"\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    if (runGoTest("correct.yaml") != 0) {
      throw new IllegalStateException("go test failed on correct.yaml: " + readOutput());
    }

    int exitCode = runGoTest("broken.yaml");

    assertThat(exitCode).as(readOutput()).isNotZero();
  }

  @Test
  void cppTestCompilesAsCpp11LikeTheShimLibrary() throws Exception {
    writeFile("case.cpp", ExportFormat.CPP.exportCase(Cases.createCase("a", Cases.WRITE_SKEW)));
    String includeOption = "-I" + Path.of("../shims/c").toAbsolutePath();

    int exitCode =
        runCommand(Map.of(), "g++", "-std=c++11", "-fsyntax-only", includeOption, "case.cpp");

    assertThat(exitCode).as(readOutput()).isZero();
  }

  /** Go caches no result of a test that has opened a recently modified file. */
  private Path writeFile(String name, String content) throws Exception {
    return Files.setLastModifiedTime(
        Files.writeString(directory.resolve(name), content), FileTime.fromMillis(0));
  }

  /** Go caches a result only for a command with a package list, and without GOFLAGS=-count=1. */
  private int runGoTest(String campaignFile) throws Exception {
    return runCommand(
        Map.of("ISOFARM", "./isofarm", "ISOFARM_CAMPAIGN", campaignFile, "GOFLAGS", "-vet=off"),
        "go",
        "test",
        "./...");
  }

  private int runCommand(Map<String, String> environment, String program, String... arguments)
      throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add(0, Programs.requireProgram(program).toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.txt").toFile());
    builder.environment().putAll(environment);
    return builder.start().waitFor();
  }

  private String readOutput() throws Exception {
    return Files.readString(directory.resolve("output.txt"));
  }
}
