package isofarm.target.sandbox;

import isofarm.sandbox.Node;
import isofarm.sandbox.NodeOptions;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.disk.Disk;
import isofarm.target.process.LogTail;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a node that all runs on one snapshot share: its command, its disk and what it printed
 * while it started.
 */
final class NodeSetup {
  /** A log keeps far less. */
  private static final int MAX_START_OUTPUT_SIZE = 8 << 20;

  final List<String> command;
  final int port;
  final Node node;
  private final ByteArrayOutputStream startOutput = new ByteArrayOutputStream();
  private boolean isStarting = true;
  private @Nullable LogTail log;
  private @Nullable Disk disk;

  NodeSetup(
      Sandbox sandbox,
      List<String> command,
      Map<String, String> environment,
      Path workingDirectory,
      int port,
      boolean usesAgent) {
    this.command = command;
    this.port = port;
    node =
        sandbox.addNode(
            new NodeOptions(command, environment, workingDirectory, this::appendOutput, usesAgent));
  }

  private void appendOutput(byte[] bytes) {
    if (isStarting && startOutput.size() < MAX_START_OUTPUT_SIZE) {
      startOutput.writeBytes(bytes);
    }
    if (log != null) {
      log.appendOutput(bytes, bytes.length);
    }
  }

  void attachDisk(Path dataDirectory) throws IOException {
    disk = node.attachDisk(dataDirectory);
  }

  /** Returns null without {@link #attachDisk}. */
  @Nullable Disk getDisk() {
    return disk;
  }

  /** Later output belongs to one run. */
  void finishStart() {
    isStarting = false;
  }

  /** Gives {@code newLog} the output of the start, and all further output. */
  void attachLog(LogTail newLog) {
    log = newLog;
    newLog.appendOutput(startOutput.toByteArray(), startOutput.size());
  }
}
