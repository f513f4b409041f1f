package isofarm.target.sandbox;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.SandboxOptions;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.spin.EndlessLoops;
import isofarm.sandbox.spin.YieldPoint;
import isofarm.target.DeploymentConnector;
import isofarm.target.Launcher;
import isofarm.target.StartSeed;
import isofarm.target.process.ProcessLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts the sandboxes of one target, none of which outlives this launcher. Thread-safe. */
public final class SandboxLauncher implements Launcher, AutoCloseable {
  /** Where {@link #createTemplate} expects its commands to write. */
  public static final Path TEMPLATE_DIRECTORY = Sandbox.DATA_ROOT.resolve("template");

  private static final int MAX_START_ATTEMPTS = 5;

  private final ProcessLauncher processLauncher;
  private final EndlessLoops endlessLoops;
  private final GuestPaths paths;
  private final Set<SandboxHost> hosts = ConcurrentHashMap.newKeySet();

  /** The spin loops of earlier starts. */
  private final Set<YieldPoint> yieldPoints = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  /** Code that runs on a new sandbox, and takes it over unless it throws. */
  @FunctionalInterface
  private interface HostAction<T> {
    T runOnHost(SandboxHost host) throws IOException, InterruptedException;
  }

  /** Takes over {@code processLauncher}, which supplies the directories and the secrets. */
  public SandboxLauncher(ProcessLauncher processLauncher) {
    this.processLauncher = processLauncher;
    endlessLoops = new EndlessLoops(processLauncher.getSpec().statementTimeout());
    paths = new GuestPaths(processLauncher.getSpec(), processLauncher.getWorkingDirectory());
  }

  public ProcessLauncher getProcessLauncher() {
    return processLauncher;
  }

  @Override
  public <T> T startDeployment(
      List<String> command,
      Map<String, String> environment,
      StartSeed seed,
      DeploymentConnector<T> connector)
      throws InterruptedException {
    return startDeployment(
        new SandboxCommand(command, environment, null, Map.of()), seed, connector);
  }

  /** Repeats a start in which a thread spun, because only a known yield point is reproducible. */
  public <T> T startDeployment(
      SandboxCommand command, StartSeed seed, DeploymentConnector<T> connector)
      throws InterruptedException {
    Set<YieldPoint> points = new HashSet<>(yieldPoints);
    if (seed.yieldPoints() != null) {
      // A further point could change the recorded execution.
      points.clear();
      seed.yieldPoints().forEach(text -> points.add(parseYieldPoint(text)));
    }
    for (int attemptCount = 1; ; attemptCount++) {
      boolean isLastAttempt = attemptCount == MAX_START_ATTEMPTS;
      Optional<T> result =
          runOnNewHost(
              command.words(),
              SandboxOptions.ofSeed(seed.value())
                  .withYieldPoints(points)
                  .withEndlessLoops(endlessLoops),
              host -> {
                T connected =
                    connector.connectToDeployment(
                        new SandboxDeployment(processLauncher, host, command, paths, seed));
                Set<YieldPoint> learned = host.getSandbox().getLearnedYieldPoints();
                if (learned.isEmpty() || isLastAttempt) {
                  return Optional.of(connected);
                }
                yieldPoints.addAll(learned);
                points.addAll(yieldPoints);
                host.close();
                return Optional.empty();
              });
      if (result.isPresent()) {
        return result.get();
      }
    }
  }

  /**
   * Runs {@code commands} in {@link #TEMPLATE_DIRECTORY}, and returns a copy of that directory on
   * the host. Its content is equal on every worker.
   *
   * @param files as in {@link SandboxCommand}
   */
  public Path createTemplate(List<List<String>> commands, Map<Path, String> files)
      throws InterruptedException {
    return runOnNewHost(
        commands.stream().flatMap(List::stream).toList(),
        SandboxOptions.ofSeed(0).withYieldPoints(yieldPoints),
        host -> {
          try (host) {
            host.writeFiles(files);
            host.createDirectory(TEMPLATE_DIRECTORY);
            for (List<String> command : commands) {
              runInitCommand(host, paths.relocateWords(command));
            }
            Path template = Files.createTempDirectory(processLauncher.getDirectory(), "template-");
            host.exportDirectory(TEMPLATE_DIRECTORY, template);
            return template;
          }
        });
  }

  private void runInitCommand(SandboxHost host, List<String> command)
      throws IOException, InterruptedException {
    TargetSpec spec = processLauncher.getSpec();
    Map<String, String> environment = SandboxHost.createEnvironment();
    environment.putAll(spec.env());
    SandboxNode node = new SandboxNode(host, command, environment, TEMPLATE_DIRECTORY, 0);
    node.startCommand();
    if (!host.getClock().runUntil(node::hasExited, spec.startTimeout().toNanos())) {
      throw new IOException(
          "the command took over "
              + Durations.formatDuration(spec.startTimeout())
              + " (start_timeout)"
              + node.describeCommandAndLog());
    } else if (node.getNode().getExitCode().orElseThrow() != 0) {
      throw new IOException("the command " + node.describeExit() + node.describeCommandAndLog());
    }
  }

  private <T> T runOnNewHost(List<String> words, SandboxOptions options, HostAction<T> action)
      throws InterruptedException {
    SandboxHost host = null;
    try {
      host = new SandboxHost(this, Sandbox.create(paths.addMounts(options, words)));
      hosts.add(host);
      if (isClosed) {
        throw new InterruptedException("the target is being stopped");
      }
      T result = action.runOnHost(host);
      host = null;
      return result;
    } catch (SandboxException e) {
      throw SandboxClock.translateError(e);
    } catch (IOException e) {
      throw new InconclusiveException("cannot prepare a sandbox: " + e.getMessage(), e);
    } finally {
      if (host != null) {
        host.close();
      }
    }
  }

  private static YieldPoint parseYieldPoint(String text) {
    try {
      return YieldPoint.parse(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("yield_points: " + e.getMessage(), e);
    }
  }

  /** Later runs start with the points that {@code host} learned, except those of one address. */
  void forgetHost(SandboxHost host) {
    host.getSandbox().getLearnedYieldPoints().stream()
        .filter(point -> !point.isGenerated())
        .forEach(yieldPoints::add);
    hosts.remove(host);
  }

  @Override
  public void close() {
    isClosed = true;
    try (processLauncher) {
      hosts.forEach(SandboxHost::close);
    }
  }
}
