package isofarm.cli.command;

import isofarm.base.InvalidInputException;
import isofarm.cli.CommandRunner;
import isofarm.cli.ExitCodes;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.history.run.RunParameters;
import isofarm.report.table.ControlCharacters;
import isofarm.search.ClientSeedRunner;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.proxy.ClientProgram;
import isofarm.search.proxy.ProxySettings;
import isofarm.search.proxy.ProxySource;
import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.process.ProcessLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm proxy}: schedules, records and checks the statements of external clients. */
@Command(
    description = {
      "Schedule, record and check your own clients on a fresh instance.",
      "Starts the campaign's client_command if it has one. Writes the same files as fuzz."
    })
public final class ProxyCommand implements Callable<Integer> {
  private static final Duration NO_TIME_LIMIT = Duration.ofDays(3650);

  @Parameters(paramLabel = "CAMPAIGN", description = "The campaign file.")
  private Path campaignFile = Path.of("");

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      converter = OutputDirectory.class,
      description = "Output directory.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "PORT",
      converter = PortNumber.class,
      description = "The port on 127.0.0.1; default: a free one, which is printed.")
  private int port;

  @Option(names = "--seed", paramLabel = "S", description = "Fixes the interleaving; default: 0.")
  private long seed;

  @Option(
      names = "--sessions",
      paramLabel = "N",
      description = "Hold the first statement until N clients have connected.")
  private int sessionCount;

  @Option(
      names = "--idle-timeout",
      paramLabel = "D",
      description =
          "How long to wait for a client's next statement, and for a new client after the last has left; default: 1s.")
  private Duration idleTimeout = ProxySettings.DEFAULT_IDLE_TIMEOUT;

  @Option(
      names = "--keep-listening",
      description = "Run until Ctrl-C, also while no client is connected.")
  private boolean keepsListening;

  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sessionCount < 0) {
      throw new InvalidInputException("--sessions must be at least 0, got " + sessionCount);
    }
    Campaign campaign = CampaignOptions.readSearchCampaign(campaignFile);
    Files.createDirectories(outputDirectory);
    Runtime.getRuntime().addShutdownHook(new Thread(this::finishRunOnSignal, "proxy-shutdown"));
    try {
      exitCode.complete(runProxy(campaign));
    } catch (IOException | RuntimeException e) {
      // After a signal, the JVM ends as soon as exitCode is done.
      exitCode.complete(CommandRunner.reportFailure(e));
    } finally {
      exitCode.cancel(false);
    }
    return exitCode.join();
  }

  /** Ctrl-C ends the run, and the process only after the recording is checked and written. */
  private void finishRunOnSignal() {
    stopRequest.countDown();
    if (!exitCode.isDone()) {
      exitCode.thenAccept(Runtime.getRuntime()::halt).exceptionally(failure -> null).join();
    }
  }

  private int runProxy(Campaign campaign) throws IOException, InterruptedException {
    if (campaign.target().usesSandbox()) {
      throw new InvalidInputException(
          "the sandbox cannot serve the clients of a proxy, which run in real time; use execution: native");
    }
    CpuAffinity.shareCoreWithTarget(campaign.target());
    try (Target target = Targets.openTemporaryTarget(campaign.target());
        Instance instance = target.startInstance()) {
      RunParameters parameters = new SearchGuide(campaign).chooseParameters(seed);
      RunOutput output =
          new RunOutput(outputDirectory, campaign, seed, parameters, instance.getInfo().build());
      List<String> command = campaign.search().clientCommand();
      int clientCount =
          sessionCount == 0 && ClientProgram.takesSessionCount(command)
              ? parameters.sessionCount()
              : sessionCount;
      ProxySettings settings =
          new ProxySettings(
              port,
              clientCount,
              sessionCount > 0 && command.isEmpty(),
              idleTimeout,
              Objects.requireNonNullElse(campaign.search().operations(), Integer.MAX_VALUE));
      try (ProxySource proxy = new ProxySource(instance, campaign, seed, settings);
          ClientProgram program =
              command.isEmpty()
                  ? null
                  : new ClientProgram(command, campaign, seed, clientCount, proxy)) {
        if (keepsListening) {
          proxy.setClientExpectation(() -> true);
        }
        ProcessLauncher.setShutdownBarrier(this.exitCode);
        System.out.println("listening on 127.0.0.1:" + proxy.getPort());
        ProxyRunListener listener = new ProxyRunListener(output.createFindingWriter(), stopRequest);
        RunResult recorded =
            SeedRunner.runClients(
                instance, target.getStartTime(), campaign.model(), proxy, NO_TIME_LIMIT, listener);
        RunResult result = listener.finishRun(recorded, instance, campaign.target().stopTimeout());
        int exitCode = reportRun(output, result, campaign.model());
        if (program != null && stopRequest.getCount() > 0) {
          program.checkExit(result.sightingCount() > 0);
        }
        return exitCode;
      }
    }
  }

  private static int reportRun(RunOutput output, RunResult result, ConsistencyModel model)
      throws IOException {
    int verdict = output.reportRun(result, null);
    String problem = ClientSeedRunner.describeUncheckedKeys(result, model);
    if (problem == null) {
      return verdict;
    }
    System.err.println("isofarm: " + ControlCharacters.escapeLog(problem));
    if (verdict == ExitCodes.ANOMALY) {
      return verdict;
    }
    return ClientSeedRunner.repeatsValue(result) ? ExitCodes.INVALID_INPUT : ExitCodes.INCONCLUSIVE;
  }
}
