package isofarm.sandbox.network;

import static isofarm.sandbox.linux.Errno.EAFNOSUPPORT;
import static isofarm.sandbox.linux.Errno.EINVAL;

import isofarm.sandbox.linux.ErrnoException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The address of a socket. */
public sealed interface Address {
  int AF_UNSPEC = 0;
  int AF_UNIX = 1;
  int AF_INET = 2;
  int AF_INET6 = 10;

  /** Returns a struct sockaddr for a socket of {@code family}. */
  byte[] encodeAddress(int family);

  /**
   * A Unix address.
   *
   * @param name the bytes of sun_path, one character each; empty for an unnamed socket
   * @param identity equal for all names of one socket
   */
  record Unix(String name, String identity) implements Address {
    static final Unix UNNAMED = new Unix("", "");

    @Override
    public byte[] encodeAddress(int family) {
      String terminator = name.isEmpty() || name.charAt(0) == 0 ? "" : "\0";
      return ("\1\0" + name + terminator).getBytes(StandardCharsets.ISO_8859_1);
    }
  }

  /** The two halves of an IPv6 address, and a port. An IPv4 address is mapped into IPv6. */
  record Inet(long high, long low, int port) implements Address {
    private static final long IPV4_PREFIX = 0xffffL << 32;
    private static final long IPV4_LOOPBACK = IPV4_PREFIX | 0x7f000001;

    public static Inet createIpv4Loopback(int port) {
      return new Inet(0, IPV4_LOOPBACK, port);
    }

    static Inet createWildcard(int family) {
      return new Inet(0, family == AF_INET ? IPV4_PREFIX : 0, 0);
    }

    /** Decodes a struct sockaddr_in or sockaddr_in6. */
    public static Inet decodeAddress(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      if (bytes.length < 16 || (bytes[0] == AF_INET6 && bytes.length < 24)) {
        throw new ErrnoException(EINVAL);
      }
      int port = Short.toUnsignedInt(buffer.getShort(2));
      return switch (bytes[0]) {
        case AF_INET -> new Inet(0, IPV4_PREFIX | Integer.toUnsignedLong(buffer.getInt(4)), port);
        case AF_INET6 -> new Inet(buffer.getLong(8), buffer.getLong(16), port);
        default -> throw new ErrnoException(EAFNOSUPPORT);
      };
    }

    @Override
    public byte[] encodeAddress(int family) {
      ByteBuffer buffer = ByteBuffer.allocate(family == AF_INET ? 16 : 28);
      buffer.put(0, (byte) family).putShort(2, (short) port);
      return (family == AF_INET
              ? buffer.putInt(4, (int) low)
              : buffer.putLong(8, high).putLong(16, low))
          .array();
    }

    boolean isIpv4() {
      return high == 0 && low >>> 32 == 0xffff;
    }

    boolean isWildcard() {
      return high == 0 && (low == 0 || low == IPV4_PREFIX);
    }

    boolean isLocal() {
      return isWildcard() || (isIpv4() ? (int) low >>> 24 == 127 : high == 0 && low == 1);
    }

    Inet withPort(int port) {
      return new Inet(high, low, port);
    }

    /** Returns 127.0.0.1 or ::1, whichever has this address's version. */
    Inet getLoopback(int port) {
      return new Inet(0, isIpv4() ? IPV4_LOOPBACK : 1, port);
    }
  }
}
