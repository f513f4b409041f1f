package isofarm.target.sandbox;

import isofarm.sandbox.Sandbox;
import isofarm.target.process.Placeholders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a command's placeholders, which are equal in every sandbox. Partitions need no
 * proxy here, so a proxy's address is the node's own.
 */
final class SandboxPlaceholders {
  /** Below the ephemeral ports. */
  private static final int FIRST_PORT = 20_000;

  /** Exceeds the limit on {@code target.nodes}. */
  private static final int PORTS_PER_NAME = 20;

  private final int nodeCount;
  private final List<String> portNames = new ArrayList<>(List.of(""));

  SandboxPlaceholders(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  static Path getDataDirectory(int node) {
    return Sandbox.DATA_ROOT.resolve(node + "/data");
  }

  static Path getTemporaryDirectory(int node) {
    return getDataDirectory(node).resolveSibling("tmp");
  }

  int getClientPort(int node) {
    return getPort("", node);
  }

  private int getPort(String name, int node) {
    if (!portNames.contains(name)) {
      portNames.add(name);
    }
    return FIRST_PORT + PORTS_PER_NAME * portNames.indexOf(name) + node;
  }

  String substituteValues(String text, int node) {
    return Placeholders.substituteValues(text, name -> findValue(name.split(":", -1), node));
  }

  private @Nullable String findValue(String[] parts, int node) {
    if (parts.length == 1) {
      return switch (parts[0]) {
        case "node" -> Integer.toString(node);
        case "port" -> Integer.toString(getClientPort(node));
        case "data_dir" -> getDataDirectory(node).toString();
        default -> null;
      };
    }
    return switch (parts[0]) {
      case "client_port" -> Integer.toString(getClientPort(Integer.parseInt(parts[1])));
      case "port" -> Integer.toString(getPort(parts[1], selectNode(parts, node)));
      case "proxy" -> formatAddress(parts[1], selectNode(parts, node));
      case "proxies", "addresses" ->
          IntStream.rangeClosed(1, nodeCount)
              .mapToObj(each -> formatAddress(parts[1], each))
              .collect(Collectors.joining(","));
      default -> null;
    };
  }

  private static int selectNode(String[] parts, int ownNode) {
    return parts.length == 2 ? ownNode : Integer.parseInt(parts[2]);
  }

  private String formatAddress(String portName, int node) {
    return "127.0.0.1:" + getPort(portName, node);
  }
}
