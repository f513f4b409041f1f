package isofarm.target.sandbox;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import isofarm.history.step.SandboxSteps;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.SandboxOptions;
import isofarm.sandbox.Script;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.spin.EndlessLoops;
import isofarm.sandbox.spin.YieldPoint;
import isofarm.target.DeploymentConnector;
import isofarm.target.Instance;
import isofarm.target.Launcher;
import isofarm.target.StartSeed;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.routing.RoutingDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the sandboxes of one target, none of which outlives this launcher. Thread-safe. */
public final class SandboxLauncher implements Launcher, AutoCloseable {
  /** Where {@link #createTemplate} expects its commands to write. */
  public static final Path TEMPLATE_DIRECTORY = Sandbox.DATA_ROOT.resolve("template");

  private static final int MAX_START_ATTEMPTS = 5;

  /** The virtual time in which nodes may handle the end of the start's connections. */
  private static final long DISCONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ProcessLauncher processLauncher;
  private final EndlessLoops endlessLoops;
  private final GuestPaths paths;
  private final Set<Sandbox> sandboxes = ConcurrentHashMap.newKeySet();

  /** The latest use of each sandbox. */
  private final Map<Sandbox, SandboxHost> hostsBySandbox = new ConcurrentHashMap<>();

  private final SnapshotCache cache = new SnapshotCache(this::closeSandbox);
  private final SnapshotPolicy policy = new SnapshotPolicy();

  /** The spin loops of earlier starts. */
  private final Set<YieldPoint> yieldPoints = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  /** Takes over {@code processLauncher}, which supplies the directories and the secrets. */
  public SandboxLauncher(ProcessLauncher processLauncher) {
    this.processLauncher = processLauncher;
    endlessLoops =
        new EndlessLoops(
            processLauncher.getSpec().statementTimeout(), processLauncher.getSpec().startTimeout());
    paths = new GuestPaths(processLauncher.getSpec(), processLauncher.getWorkingDirectory());
  }

  /** Limits the idle snapshots of this process to {@code share} of the machine's budget. */
  public static void setMachineShare(double share) {
    SnapshotCache.setMachineShare(share);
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

  /**
   * Restores a snapshot if there is one. Either way, {@code connector} gets nodes that are ready
   * and whose earlier clients have disconnected, and {@code seed} applies from then on.
   */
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
      StartedSandbox.Key key =
          new StartedSandbox.Key(
              command,
              SandboxSteps.getStartSeed(seed.value()),
              Set.copyOf(points),
              seed.skipsProbes());
      boolean isLastAttempt = attemptCount == MAX_START_ATTEMPTS;
      boolean usesSnapshot = !seed.needsRealStart() && !isLastAttempt;
      T connected = usesSnapshot ? connectRestored(key, seed, connector) : null;
      if (connected == null) {
        connected =
            connectStarted(key, seed, connector, usesSnapshot, isLastAttempt ? null : points);
      }
      if (connected != null) {
        return connected;
      }
    }
  }

  /** Returns null if no snapshot exists, or if anything fails, which a real start then decides. */
  private <T> @Nullable T connectRestored(
      StartedSandbox.Key key, StartSeed seed, DeploymentConnector<T> connector)
      throws InterruptedException {
    StartedSandbox started = policy.allowsRestore() ? cache.takeSandbox(key) : null;
    if (started == null) {
      return null;
    }
    T connected = null;
    try {
      started.restoreSnapshot();
      connected =
          connectNodes(started, seed, connector, isIntact -> releaseSandbox(started, isIntact));
      policy.recordRestore();
    } catch (RuntimeException e) {
      checkOpen();
      policy.recordFailure(e);
    } finally {
      if (connected == null) {
        closeSandbox(started.sandbox);
      }
    }
    return connected;
  }

  /**
   * Returns null if the start must be repeated: after a failed snapshot, or if a thread spun,
   * because only a known yield point is reproducible. Then {@code nextPoints} gets those points; if
   * it is null, such a start is accepted.
   */
  private <T> @Nullable T connectStarted(
      StartedSandbox.Key key,
      StartSeed seed,
      DeploymentConnector<T> connector,
      boolean usesSnapshot,
      @Nullable Set<YieldPoint> nextPoints)
      throws InterruptedException {
    cache.evictSandboxes(
        () ->
            policy.isDisabled()
                || sandboxes.size() >= processLauncher.getSpec().getMaxInstanceCount());
    return runOnNewSandbox(
        key.command().words(),
        SandboxOptions.ofSeed(SandboxSteps.getStartSeed(SandboxSteps.getChoiceSeed(seed.value())))
            .withCpuCount(SandboxSteps.getProcessorCount(key.startSeed()))
            .withYieldPoints(key.yieldPoints())
            .withEndlessLoops(endlessLoops),
        sandbox -> {
          sandbox.setWallClockOffset(
              SandboxSteps.computeWallClockOffset(key.startSeed()).toNanos());
          sandbox.skipProcessIds(SandboxSteps.getProcessIdOffset(key.startSeed()));
          if (SandboxSteps.isOlderStartSeed(key.startSeed())) {
            sandbox.useOlderBehavior();
          }
          StartedSandbox started =
              new StartedSandbox(key, sandbox, processLauncher.getSpec(), paths);
          boolean isInstance =
              disconnectClients(connectNodes(started, seed, connector, isIntact -> {}));
          sandbox.runUntilIdle(sandbox.getNanos() + DISCONNECT_TIMEOUT_NANOS);
          started.finishStart();
          if (nextPoints != null && !sandbox.getLearnedYieldPoints().isEmpty()) {
            yieldPoints.addAll(sandbox.getLearnedYieldPoints());
            nextPoints.addAll(yieldPoints);
            return Optional.empty();
          } else if (policy.needsSnapshot()
              && usesSnapshot
              && isInstance
              && !takeSnapshot(started, seed, connector)) {
            return Optional.empty();
          }
          return Optional.of(
              connectNodes(
                  started, seed, connector, isIntact -> releaseSandbox(started, isIntact)));
        });
  }

  /**
   * Returns whether {@code connected} is an instance. Any other result has closed its deployment.
   */
  private static boolean disconnectClients(Object connected) {
    if (connected instanceof Instance instance) {
      instance.close();
      return true;
    }
    return false;
  }

  /** See {@link SandboxHost} for {@code closeAction}. */
  private <T> T connectNodes(
      StartedSandbox started,
      StartSeed seed,
      DeploymentConnector<T> connector,
      Consumer<Boolean> closeAction)
      throws InterruptedException {
    if (started.isReady()) {
      started.sandbox.setSeed(seed.value());
    }
    return connector.connectToDeployment(
        new SandboxDeployment(
            processLauncher, createHost(started.sandbox, closeAction), started, seed, policy));
  }

  /** Returns false if the sandbox has become unusable. */
  private boolean takeSnapshot(
      StartedSandbox started, StartSeed seed, DeploymentConnector<?> connector)
      throws InterruptedException {
    try {
      started.takeSnapshot();
      if (started.getSnapshotBytes() > SnapshotCache.MAX_TOTAL_BYTES) {
        policy.disableSnapshots(
            "a snapshot of %d MiB exceeds an eighth of the memory"
                .formatted(started.getSnapshotBytes() >> 20));
      }
      return !policy.beginVerification() || verifySnapshot(started, seed, connector);
    } catch (RuntimeException e) {
      checkOpen();
      policy.recordFailure(e);
      return false;
    }
  }

  /** Compares the saved instance with a restored one, and returns false if they differ. */
  private boolean verifySnapshot(
      StartedSandbox started, StartSeed seed, DeploymentConnector<?> connector)
      throws InterruptedException {
    boolean isVerified = false;
    try {
      List<String> saved = runProbe(started, seed, connector);
      List<String> restored = runProbe(started, seed, connector);
      int stageCount = Math.min(saved.size(), restored.size());
      if (!saved.subList(0, stageCount).equals(restored.subList(0, stageCount))) {
        policy.disableSnapshots("a restored instance had another trace than the saved one");
        return false;
      } else if (stageCount == 0) {
        policy.recordUndecidedProbe();
      }
      isVerified = stageCount > 0;
      return true;
    } finally {
      policy.finishVerification(isVerified);
    }
  }

  private List<String> runProbe(
      StartedSandbox started, StartSeed seed, DeploymentConnector<?> connector)
      throws InterruptedException {
    List<String> stages;
    try (Instance instance = (Instance) connectNodes(started, seed, connector, isIntact -> {})) {
      stages = SnapshotProbe.runProbe((RoutingDriver) instance.getDriver());
    }
    keepYieldPoints(started.sandbox);
    started.restoreSnapshot();
    return stages;
  }

  /** Keeps a sandbox with a snapshot for a later run. */
  private void releaseSandbox(StartedSandbox started, boolean isIntact) {
    if (isIntact && started.getSnapshotBytes() > 0 && !isClosed && !policy.isDisabled()) {
      try {
        keepYieldPoints(started.sandbox);
        started.sandbox.killNodes();
        cache.addSandbox(started);
        return;
      } catch (SandboxException e) {
        policy.recordFailure(e);
      }
    }
    closeSandbox(started.sandbox);
  }

  /**
   * Runs {@code commands} in {@link #TEMPLATE_DIRECTORY}, and returns a copy of that directory on
   * the host. Its content is equal on every worker.
   *
   * @param files as in {@link SandboxCommand}
   */
  public Path createTemplate(List<List<String>> commands, Map<Path, String> files)
      throws InterruptedException {
    return Objects.requireNonNull(
        runOnNewSandbox(
            commands.stream().flatMap(List::stream).toList(),
            SandboxOptions.ofSeed(0).withYieldPoints(yieldPoints),
            sandbox -> {
              try (SandboxHost host = createHost(sandbox, isIntact -> closeSandbox(sandbox))) {
                // Stored cases of every format start from this template.
                sandbox.useOlderBehavior();
                SandboxHost.writeFiles(sandbox, files);
                SandboxHost.createDirectory(sandbox, TEMPLATE_DIRECTORY);
                for (List<String> command : commands) {
                  runInitCommand(host, paths.relocateWords(command));
                }
                Path template =
                    Files.createTempDirectory(processLauncher.getDirectory(), "template-");
                host.exportDirectory(TEMPLATE_DIRECTORY, template);
                return Optional.of(template);
              }
            }));
  }

  private void runInitCommand(SandboxHost host, List<String> command)
      throws IOException, InterruptedException {
    TargetSpec spec = processLauncher.getSpec();
    Map<String, String> environment = SandboxHost.createEnvironment();
    environment.putAll(spec.env());
    SandboxNode node =
        new SandboxNode(
            host,
            new NodeSetup(
                host.getSandbox(),
                command,
                environment,
                TEMPLATE_DIRECTORY,
                0,
                /* usesAgent= */ false));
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

  /** {@code script} takes over the sandbox, unless it throws or has no result. */
  private <T> @Nullable T runOnNewSandbox(
      List<String> words, SandboxOptions options, Script<Optional<T>> script)
      throws InterruptedException {
    Sandbox sandbox = null;
    T result = null;
    try {
      sandbox = Sandbox.create(paths.addMounts(options, words));
      sandboxes.add(sandbox);
      checkOpen();
      result = script.run(sandbox).orElse(null);
      return result;
    } catch (SandboxException e) {
      checkOpen();
      throw SandboxClock.translateError(e);
    } catch (IOException e) {
      throw new InconclusiveException("cannot prepare a sandbox: " + e.getMessage(), e);
    } finally {
      if (sandbox != null && result == null) {
        closeSandbox(sandbox);
      }
    }
  }

  private void checkOpen() throws InterruptedException {
    if (isClosed) {
      throw new InterruptedException("the target is being stopped");
    }
  }

  private SandboxHost createHost(Sandbox sandbox, Consumer<Boolean> closeAction) {
    SandboxHost host = new SandboxHost(processLauncher, sandbox, closeAction);
    hostsBySandbox.put(sandbox, host);
    return host;
  }

  private static YieldPoint parseYieldPoint(String text) {
    try {
      return YieldPoint.parse(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("yield_points: " + e.getMessage(), e);
    }
  }

  /** Later runs start with the points that {@code sandbox} learned, except those of one address. */
  private void keepYieldPoints(Sandbox sandbox) {
    yieldPoints.addAll(
        sandbox.getLearnedYieldPoints().stream().filter(point -> !point.isGenerated()).toList());
  }

  private void closeSandbox(Sandbox sandbox) {
    SandboxHost host = hostsBySandbox.remove(sandbox);
    if (host != null) {
      host.getClock().stopClock();
    }
    sandbox.close();
    keepYieldPoints(sandbox);
    sandboxes.remove(sandbox);
  }

  @Override
  public void close() {
    isClosed = true;
    try (processLauncher) {
      cache.evictSandboxes(() -> true);
      sandboxes.forEach(this::closeSandbox);
    }
  }
}
