package isofarm.target.syscall;

import static java.util.Objects.requireNonNull;

import com.sun.jna.Native;
import java.io.IOException;
import java.util.Arrays;

/**
 * A duplicate of the descriptor that is the first argument of an intercepted call. Both refer to
 * the same socket. Addresses are the bytes of a sockaddr.
 */
public final class CallerSocket implements AutoCloseable {
  private static final int SYS_PIDFD_OPEN = 434;
  private static final int SYS_PIDFD_GETFD = 438;
  private static final int EBADF = 9;
  private static final int SOL_SOCKET = 1;
  private static final int SO_TYPE = 3;
  private static final int SOCK_STREAM = 1;

  /** The size of sockaddr_storage. */
  public static final int MAX_ADDRESS_SIZE = 128;

  /** -1 if the caller passed an invalid descriptor; each operation then fails as its own would. */
  private int descriptor;

  private final Notification notification;

  public CallerSocket(Notification notification) throws IOException {
    this.notification = notification;
    long pid = Long.parseLong(requireNonNull(notification.readProcessFields("status").get("Tgid")));
    int process = Libc.checkResult("pidfd_open", Libc.syscall(SYS_PIDFD_OPEN, pid, 0, 0));
    try {
      notification.checkPending();
      long result = Libc.syscall(SYS_PIDFD_GETFD, process, notification.getArgument(0), 0);
      descriptor =
          result < 0 && Native.getLastError() == EBADF
              ? -1
              : Libc.checkResult("pidfd_getfd", result);
    } finally {
      Libc.close(process);
    }
  }

  public boolean isStream() {
    int[] type = {0};
    Libc.getsockopt(descriptor, SOL_SOCKET, SO_TYPE, type, new int[] {Integer.BYTES});
    return type[0] == SOCK_STREAM;
  }

  /** Returns no bytes if the descriptor is not a socket. */
  public byte[] getLocalAddress() {
    byte[] address = new byte[MAX_ADDRESS_SIZE];
    int[] size = {address.length};
    return Arrays.copyOf(address, Libc.getsockname(descriptor, address, size) == 0 ? size[0] : 0);
  }

  /** Returns no bytes if the socket is not connected. */
  public byte[] getPeerAddress() {
    byte[] address = new byte[MAX_ADDRESS_SIZE];
    int[] size = {address.length};
    return Arrays.copyOf(address, Libc.getpeername(descriptor, address, size) == 0 ? size[0] : 0);
  }

  /** Returns 0 or the errno of connect(2), which is EINPROGRESS for a non-blocking socket. */
  public int connectSocket(byte[] address) {
    return Libc.connect(descriptor, address, address.length) == 0 ? 0 : Native.getLastError();
  }

  /** Returns 0 or the errno of bind(2). */
  public int bindSocket(byte[] address) {
    return Libc.bind(descriptor, address, address.length) == 0 ? 0 : Native.getLastError();
  }

  /** Closes the duplicate first, so that the socket ends as soon as the caller closes it. */
  public void continueCall() {
    close();
    notification.continueCall();
  }

  /** Like {@link #continueCall}, for {@link Notification#completeCall}. */
  public void completeCall(int errno) {
    close();
    notification.completeCall(errno);
  }

  @Override
  public void close() {
    Libc.close(descriptor);
    descriptor = -1;
  }
}
