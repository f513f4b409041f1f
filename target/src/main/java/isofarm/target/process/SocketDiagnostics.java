package isofarm.target.process;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;

/**
 * Looks one connection up through sock_diag(7), in constant time. /proc/net/tcp lists all of the
 * machine's.
 */
final class SocketDiagnostics {
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM = 2;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final byte AF_INET = 2;
  private static final byte IPPROTO_TCP = 6;
  private static final int LOOPBACK = 0x7F000001;

  /** The size of nlmsghdr and inet_diag_req_v2. */
  private static final int REQUEST_SIZE = 72;

  private static final int TYPE_OFFSET = 4;

  /** The offset of inet_diag_msg.idiag_inode in a response. */
  private static final int INODE_OFFSET = 84;

  static {
    Native.register(SocketDiagnostics.class, Platform.C_LIBRARY_NAME);
  }

  private SocketDiagnostics() {}

  private static native int socket(int domain, int type, int protocol);

  private static native long send(int descriptor, byte[] bytes, long length, int flags);

  private static native long recv(int descriptor, byte[] bytes, long length, int flags);

  private static native int close(int descriptor);

  /**
   * Returns the inode of the socket that connects two ports of 127.0.0.1, or nothing if the kernel
   * does not name it.
   */
  static OptionalLong findInode(int localPort, int remotePort) {
    ByteBuffer response =
        ByteBuffer.allocate(INODE_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
    int descriptor = socket(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG);
    boolean isFound =
        send(descriptor, encodeRequest(localPort, remotePort), REQUEST_SIZE, 0) == REQUEST_SIZE
            && recv(descriptor, response.array(), response.capacity(), 0) == response.capacity()
            && response.getShort(TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY;
    close(descriptor);
    return isFound
        ? OptionalLong.of(Integer.toUnsignedLong(response.getInt(INODE_OFFSET)))
        : OptionalLong.empty();
  }

  private static byte[] encodeRequest(int localPort, int remotePort) {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_SIZE).order(ByteOrder.nativeOrder());
    request.putInt(REQUEST_SIZE).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    // No extension, and every state.
    request.put(AF_INET).put(IPPROTO_TCP).putShort((short) 0).putInt(-1);
    request.order(ByteOrder.BIG_ENDIAN).putShort((short) localPort).putShort((short) remotePort);
    request.putInt(LOOPBACK).putInt(0).putLong(0).putInt(LOOPBACK).putInt(0).putLong(0);
    // Any interface, and no cookie.
    return request.putInt(0).putLong(-1).array();
  }
}
