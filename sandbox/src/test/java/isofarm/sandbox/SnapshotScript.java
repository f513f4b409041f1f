package isofarm.sandbox;

import isofarm.sandbox.time.Nanos;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Runs a command to its end with and without a snapshot at one moment. */
record SnapshotScript(SandboxOptions options, List<String> command) {
  private static final long TIMEOUT = 86_400 * Nanos.SECOND;

  /** What follows the moment of the snapshot. */
  record Outcome(OptionalInt exitCode, String output, long traceHash) {}

  /** Returns the outcome under {@code seed}, which replaces the seed at {@code nanos}. */
  Outcome runWithoutSnapshot(long nanos, long seed) throws IOException, InterruptedException {
    try (Sandbox sandbox = Sandbox.create(options)) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      return finishRun(sandbox, startRun(sandbox, output, nanos), output, seed);
    }
  }

  /**
   * Returns the outcomes of the saved instance under the first seed, and of a restored one under
   * each other.
   */
  List<Outcome> runWithSnapshot(long nanos, long... seeds)
      throws IOException, InterruptedException {
    try (Sandbox sandbox = Sandbox.create(options)) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      Node node = startRun(sandbox, output, nanos);
      sandbox.takeSnapshot();
      List<Outcome> outcomes = new ArrayList<>();
      for (long seed : seeds) {
        if (!outcomes.isEmpty()) {
          sandbox.restoreSnapshot();
        }
        outcomes.add(finishRun(sandbox, node, output, seed));
      }
      return outcomes;
    }
  }

  /** Returns the virtual duration of a whole run. */
  long measureDuration() throws IOException, InterruptedException {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Programs.runCommand(sandbox, command.toArray(String[]::new));
      return sandbox.getNanos();
    }
  }

  private Node startRun(Sandbox sandbox, ByteArrayOutputStream output, long nanos)
      throws IOException, InterruptedException {
    Node node =
        sandbox.addNode(
            new NodeOptions(command, Programs.ENVIRONMENT, Sandbox.DATA_ROOT, output::writeBytes));
    node.start();
    sandbox.runFor(nanos);
    return node;
  }

  private static Outcome finishRun(
      Sandbox sandbox, Node node, ByteArrayOutputStream output, long seed)
      throws InterruptedException {
    output.reset();
    sandbox.setSeed(seed);
    sandbox.runUntil(() -> node.getExitCode().isPresent(), TIMEOUT);
    return new Outcome(
        node.getExitCode(), output.toString(StandardCharsets.UTF_8), sandbox.getTraceHash());
  }
}
