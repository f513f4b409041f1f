package isofarm.target.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts the sockaddr structures of ip(7), ipv6(7) and unix(7), on a little-endian machine. */
final class RawAddress {
  private static final byte AF_UNIX = 1;
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int FAMILY_SIZE = 2;
  private static final int INET_SIZE = 16;
  private static final int INET6_SIZE = 28;

  private RawAddress() {}

  /** Returns null unless {@code bytes} are an IP address. An IPv4-mapped address becomes IPv4. */
  static @Nullable InetSocketAddress parseInetAddress(byte[] bytes) throws UnknownHostException {
    byte[] host;
    if (bytes.length >= INET_SIZE && bytes[0] == AF_INET) {
      host = Arrays.copyOfRange(bytes, 4, 8);
    } else if (bytes.length >= INET6_SIZE && bytes[0] == AF_INET6) {
      host = Arrays.copyOfRange(bytes, 8, 24);
    } else {
      return null;
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(host), ByteBuffer.wrap(bytes).getChar(FAMILY_SIZE));
  }

  /** Returns the path of a Unix socket, with @ before an abstract name, or else "". */
  static String parseUnixPath(byte[] bytes) {
    if (bytes.length <= FAMILY_SIZE || bytes[0] != AF_UNIX) {
      return "";
    }
    String path = new String(bytes, FAMILY_SIZE, bytes.length - FAMILY_SIZE, UTF_8);
    return path.replaceFirst("^\0", "@").split("\0", -1)[0];
  }

  /** Encodes the IPv4 {@code address} in the address family of {@code template}. */
  static byte[] formatAddress(InetSocketAddress address, byte[] template) {
    ByteBuffer bytes = ByteBuffer.allocate(template[0] == AF_INET ? INET_SIZE : INET6_SIZE);
    bytes.put(template, 0, FAMILY_SIZE).putChar((char) address.getPort());
    if (template[0] == AF_INET6) {
      // No flow label, and the prefix ::ffff:0:0/96.
      bytes.putInt(0).putLong(0).putInt(0xffff);
    }
    return bytes.put(address.getAddress().getAddress()).array();
  }
}
