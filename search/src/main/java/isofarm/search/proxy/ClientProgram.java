package isofarm.search.proxy;

import isofarm.base.InconclusiveException;
import isofarm.config.Campaign;
import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import isofarm.target.process.DirectoryInitializer;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.process.TargetProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** A campaign's client command, running against a proxy. The run ends when the command exits. */
public final class ClientProgram implements AutoCloseable {

  private static final String SESSIONS_PLACEHOLDER = "{sessions}";

  private final ProcessLauncher launcher;
  private final TargetProcess process;
  private final ProxySource proxy;

  /**
   * Starts {@code command} with {@code {port}}, {@code {seed}}, {@code {sessions}} and {@code
   * {isolation}} substituted.
   */
  public ClientProgram(
      List<String> command, Campaign campaign, long seed, int sessionCount, ProxySource proxy)
      throws InterruptedException {
    this.proxy = proxy;
    launcher =
        new ProcessLauncher(
            campaign.target(),
            Path.of(System.getProperty("java.io.tmpdir")),
            false,
            Secrets.createLogMask(TargetSpec.forCommand(command), System.getenv()));
    Map<String, String> values =
        Map.of(
            "port",
            Integer.toString(proxy.getPort()),
            "seed",
            Long.toString(seed),
            "sessions",
            Integer.toString(sessionCount),
            "isolation",
            campaign.isolation().toString());
    try {
      process =
          launcher.startProcess(
              Secrets.resolveClientCommand(command, System.getenv()),
              values,
              DirectoryInitializer.EMPTY);
    } catch (InterruptedException | RuntimeException e) {
      launcher.close();
      throw e;
    }
    proxy.setClientExpectation(process::isRunning);
  }

  /** Returns whether {@code command} is told how many sessions to open. */
  public static boolean takesSessionCount(List<String> command) {
    return command.stream().anyMatch(argument -> argument.contains(SESSIONS_PLACEHOLDER));
  }

  /**
   * Checks the command's exit code.
   *
   * @param hasSighting whether the run showed a failure, which may be what made the command fail
   * @throws InconclusiveException if the command ran no statement, or failed without a sighting
   */
  public void checkExit(boolean hasSighting) throws InterruptedException {
    OptionalInt exitCode = process.awaitExit(Duration.ZERO);
    if (exitCode.isEmpty()) {
      return;
    }
    String description = "the client command exited with code " + exitCode.getAsInt();
    if (!proxy.hasReleasedStatement()) {
      throw new InconclusiveException(
          description + " without running a statement" + process.describeCommandAndLog());
    } else if (exitCode.getAsInt() != 0 && !hasSighting) {
      throw new InconclusiveException(description + process.describeCommandAndLog());
    }
  }

  @Override
  public void close() {
    process.close();
    launcher.close();
  }
}
