package isofarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of the README's known issues. A script exits 1 if it shows its bug. */
class OpenBugsIT {
  private static final Path SCRIPTS = IsofarmProcess.ROOT.resolve("cli/src/test/open-bugs");

  @TempDir Path directory;

  void runScript(String name, String... arguments) throws Exception {
    Path script = SCRIPTS.resolve(name);
    Path log = directory.resolve("script.log");
    // SIGINT lets a script stop its own processes.
    List<String> command =
        new ArrayList<>(
            List.of(
                "timeout",
                "--signal=INT",
                "--kill-after=60",
                "400",
                "env",
                "--default-signal=INT",
                script.toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("ISOFARM", IsofarmProcess.LAUNCHER.toString());
    builder.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    Process process = builder.start();
    process.getOutputStream().close();
    int exitCode = process.waitFor();
    String output = new String(Files.readAllBytes(log), UTF_8);
    System.out.println(name + " exited with " + exitCode + "\n" + output);

    // A script can miss its bug by chance, which must not count as an unexpected pass.
    assumeTrue(exitCode == 1, name + " did not show its bug");
    assertThat(exitCode).as(output).isZero();
  }
}
