package isofarm.target.sandbox;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.history.step.SandboxSteps;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.spin.YieldPoint;
import isofarm.target.crash.CrashScanner;
import isofarm.target.process.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A sandbox with the nodes of one instance. With a snapshot, it serves one run after another. */
final class StartedSandbox {
  /** The inputs of a start. Sandboxes with equal keys are in one state when they are ready. */
  record Key(
      SandboxCommand command, int startSeed, Set<YieldPoint> yieldPoints, boolean skipsProbes) {}

  final Key key;
  final Sandbox sandbox;
  final List<NodeSetup> nodes = new ArrayList<>();
  private boolean isReady;
  private boolean isRestored;

  /** 0 without a snapshot. */
  private long snapshotBytes;

  /** Creates the nodes and their files, and starts none. */
  StartedSandbox(Key key, Sandbox sandbox, TargetSpec spec, GuestPaths paths) throws IOException {
    this.key = key;
    this.sandbox = sandbox;
    SandboxHost.writeFiles(sandbox, key.command().files());
    SandboxPlaceholders placeholders = new SandboxPlaceholders(spec.nodes());
    for (int node = 1; node <= spec.nodes(); node++) {
      nodes.add(createNode(node, spec, paths, placeholders));
    }
    // A deferred kill also needs the model, to fall between the changes of files.
    boolean hasDisks =
        spec.faults().stream().anyMatch(fault -> fault.isDiskFault() || fault == FaultType.KILL);
    for (int node = 1; hasDisks && node <= spec.nodes(); node++) {
      nodes.get(node - 1).attachDisk(SandboxPlaceholders.getDataDirectory(node));
    }
  }

  private NodeSetup createNode(
      int node, TargetSpec spec, GuestPaths paths, SandboxPlaceholders placeholders)
      throws IOException {
    SandboxCommand command = key.command();
    Path dataDirectory = SandboxPlaceholders.getDataDirectory(node);
    SandboxHost.createDirectory(sandbox, dataDirectory);
    if (command.template() != null) {
      sandbox.copyDirectory(command.template(), dataDirectory);
    }
    List<String> words =
        paths.relocateWords(command.words()).stream()
            .map(word -> placeholders.substituteValues(word, node))
            .toList();
    Map<String, String> variables = new TreeMap<>(spec.env());
    variables.putAll(command.environment());
    Map<String, String> environment = SandboxHost.createEnvironment();
    int processorCount = SandboxSteps.getProcessorCount(key.startSeed());
    if (processorCount > 1) {
      // An inherited value can be the CPU limit of isofarm's container, and would hide races.
      environment.put("GOMAXPROCS", Integer.toString(processorCount));
    }
    variables.forEach(
        (name, value) -> environment.put(name, placeholders.substituteValues(value, node)));
    if (!environment.containsKey("TMPDIR")) {
      SandboxHost.createDirectory(sandbox, SandboxPlaceholders.getTemporaryDirectory(node));
      new TemporaryDirectory(SandboxPlaceholders.getTemporaryDirectory(node))
          .addToEnvironment(environment);
    }
    CrashScanner.addToEnvironment(environment);
    return new NodeSetup(
        sandbox,
        words,
        environment,
        paths.getWorkingDirectory(),
        placeholders.getClientPort(node),
        SandboxSteps.usesAgent(key.startSeed()));
  }

  boolean isReady() {
    return isReady;
  }

  /** Called when the nodes have answered, and the clients of the start have disconnected. */
  void finishStart() {
    isReady = true;
    nodes.forEach(NodeSetup::finishStart);
  }

  void takeSnapshot() {
    snapshotBytes = sandbox.takeSnapshot();
  }

  void forgetSnapshot() {
    snapshotBytes = 0;
  }

  void restoreSnapshot() {
    sandbox.restoreSnapshot();
    isRestored = true;
  }

  boolean isRestored() {
    return isRestored;
  }

  long getSnapshotBytes() {
    return snapshotBytes;
  }
}
