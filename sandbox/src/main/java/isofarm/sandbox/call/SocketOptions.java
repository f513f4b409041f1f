package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.network.Address;
import isofarm.sandbox.network.Socket;
import isofarm.sandbox.network.StreamSocket;
import java.nio.ByteBuffer;

/** The socket options that affect the emulation. The placeholder stores and reports all others. */
final class SocketOptions {
  private static final int SOL_SOCKET = 1;
  private static final int SO_REUSEADDR = 2;
  private static final int SO_ERROR = 4;
  private static final int SO_LINGER = 13;
  private static final int SO_REUSEPORT = 15;
  private static final int SO_PEERCRED = 17;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final int SO_ACCEPTCONN = 30;
  private static final int SOL_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int SOL_IPV6 = 41;
  private static final int IPV6_V6ONLY = 26;

  private SocketOptions() {}

  static long setOption(GuestThread thread, Socket socket) {
    int level = thread.getIntArgument(1);
    int name = thread.getIntArgument(2);
    long address = thread.getArgument(3);
    if (level == SOL_IPV6 && name == IPV6_V6ONLY) {
      socket.isIpv6Only = thread.memory.readInt(address) != 0;
    } else if (level == SOL_SOCKET) {
      switch (name) {
        case SO_REUSEADDR -> socket.reusesAddress = thread.memory.readInt(address) != 0;
        case SO_REUSEPORT -> socket.reusesPort = thread.memory.readInt(address) != 0;
        case SO_RCVTIMEO -> socket.receiveTimeout = TimeFormat.TIMEVAL.readNanos(thread, address);
        case SO_SNDTIMEO -> socket.sendTimeout = TimeFormat.TIMEVAL.readNanos(thread, address);
        case SO_LINGER -> {
          if (socket instanceof StreamSocket stream && socket.family != Address.AF_UNIX) {
            stream.resetsOnClose =
                thread.memory.readInt(address) != 0
                    && thread.memory.readInt(address + Integer.BYTES) == 0;
          }
        }
        default -> {}
      }
    }
    return PASS_THROUGH;
  }

  static long getOption(GuestThread thread, Socket socket) {
    int name = thread.getIntArgument(1) == SOL_SOCKET ? thread.getIntArgument(2) : 0;
    if (name == SO_ERROR) {
      return writeInts(thread, socket.takeError());
    } else if (name == SO_ACCEPTCONN && socket instanceof StreamSocket stream) {
      return writeInts(thread, stream.isListening() ? 1 : 0);
    } else if (name == SO_PEERCRED
        && socket instanceof StreamSocket stream
        && socket.family == Address.AF_UNIX) {
      return writeInts(
          thread, stream.getPeerPid(), InitProcess.GUEST_USER_ID, InitProcess.GUEST_USER_ID);
    } else if (thread.getIntArgument(1) == SOL_TCP
        && thread.getIntArgument(2) == TCP_INFO
        && socket instanceof StreamSocket stream) {
      long result = thread.executeCall();
      if (result == 0 && thread.memory.readInt(thread.getArgument(4)) > 0) {
        thread.memory.writeBytes(thread.getArgument(3), new byte[] {(byte) stream.getTcpState()});
      }
      return result;
    }
    return PASS_THROUGH;
  }

  private static long writeInts(GuestThread thread, int... values) {
    ByteBuffer bytes = Libc.createStructure(values.length * Integer.BYTES);
    bytes.asIntBuffer().put(values);
    SocketAddresses.writeValue(
        thread, Libc.getBytes(bytes), thread.getArgument(3), thread.getArgument(4));
    return 0;
  }
}
