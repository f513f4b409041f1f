package isofarm.target.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the owner of a TCP socket through /proc. */
final class SocketTable {
  private static final Pattern SPACES = Pattern.compile(" +");

  /** The remote port and the state of a listener. */
  private static final String LISTENER_TEXT = ":0000 0A ";

  private SocketTable() {}

  /** Returns the link targets, such as {@code socket:[123]}, of the listeners on {@code port}. */
  static Set<String> findListeners(int port) {
    String portText = formatPort(port);
    // The kernel lists listeners first, so the far longer list of connections is not read.
    return findSockets(
        rows ->
            rows.takeWhile(row -> row.contains(LISTENER_TEXT))
                .filter(row -> row.contains(portText)));
  }

  /** Returns the link targets of the listeners on all ports. */
  static Set<String> findAllListeners() {
    return Stream.of("/proc/net/tcp", "/proc/net/tcp6")
        .flatMap(
            table ->
                readTable(
                    Path.of(table), rows -> rows.takeWhile(row -> row.contains(LISTENER_TEXT)))
                    .stream())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the link target of the socket that connects {@code localPort} to {@code remotePort}, if
   * any.
   */
  static Set<String> findConnection(int localPort, int remotePort) {
    OptionalLong inode = SocketDiagnostics.findInode(localPort, remotePort);
    if (inode.isPresent()) {
      return Set.of("socket:[" + inode.getAsLong() + "]");
    }
    // The client has bound another loopback address, or the kernel lacks tcp_diag.
    String localText = formatPort(localPort);
    String remoteText = formatPort(remotePort);
    return findSockets(
        rows ->
            rows.filter(
                    row ->
                        row.contains(localText) && row.indexOf(localText) < row.indexOf(remoteText))
                .limit(1));
  }

  private static String formatPort(int port) {
    return String.format(":%04X ", port);
  }

  private static Set<String> findSockets(UnaryOperator<Stream<String>> selection) {
    Set<String> sockets = readTable(Path.of("/proc/net/tcp"), selection);
    return sockets.isEmpty() ? readTable(Path.of("/proc/net/tcp6"), selection) : sockets;
  }

  private static Set<String> readTable(Path table, UnaryOperator<Stream<String>> selection) {
    try (Stream<String> rows = Files.lines(table, ISO_8859_1)) {
      return selection
          .apply(rows.skip(1))
          .map(row -> SPACES.split(row.strip()))
          .map(columns -> "socket:[" + columns[9] + "]")
          .collect(Collectors.toSet());
    } catch (IOException e) {
      // A kernel without IPv6 has no tcp6 table.
      return Set.of();
    }
  }

  /** Returns whether process {@code pid} has one of {@code sockets} open. */
  static boolean isOpenIn(long pid, Set<String> sockets) {
    try (DirectoryStream<Path> descriptors =
        Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
      for (Path descriptor : descriptors) {
        if (sockets.contains(readLink(descriptor))) {
          return true;
        }
      }
      return false;
    } catch (IOException | DirectoryIteratorException e) {
      // The process has exited or belongs to another user.
      return false;
    }
  }

  private static String readLink(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException e) {
      // The descriptor was closed after the listing.
      return "";
    }
  }
}
