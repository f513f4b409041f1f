package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Errno.EAFNOSUPPORT;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Syscall.STAT;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.network.Address;
import isofarm.sandbox.network.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Converts between {@link Address} and a struct sockaddr in guest memory. */
final class SocketAddresses {
  private static final int MAX_LENGTH = 128;
  private static final int FAMILY_LENGTH = 2;

  private final SharedPage sharedPage;

  SocketAddresses(Machine machine) {
    sharedPage = machine.sharedPage;
  }

  /** A Unix path must exist. Its identity is the inode, so that all its names are equal. */
  Address readAddress(GuestThread thread, Socket socket, long address, int length) {
    if (length < FAMILY_LENGTH || length > MAX_LENGTH) {
      throw new ErrnoException(EINVAL);
    }
    byte[] bytes = thread.memory.readStructure(address, length).array();
    if (socket.family != Address.AF_UNIX) {
      if (socket.family == Address.AF_INET && bytes[0] != Address.AF_INET) {
        throw new ErrnoException(EAFNOSUPPORT);
      }
      return Address.Inet.decodeAddress(bytes);
    } else if (bytes[0] != Address.AF_UNIX) {
      throw new ErrnoException(EINVAL);
    }
    String name =
        new String(bytes, FAMILY_LENGTH, length - FAMILY_LENGTH, StandardCharsets.ISO_8859_1);
    if (name.isEmpty()) {
      throw new UnsupportedTargetException("a Unix socket that the kernel names");
    } else if (name.charAt(0) == 0) {
      return new Address.Unix(name, name);
    }
    String path = name.substring(0, (name + "\0").indexOf(0));
    long statusAddress = SharedPage.SCRATCH_ADDRESS + MAX_LENGTH;
    long result = thread.executeCall(STAT, sharedPage.putScratchString(path), statusAddress);
    if (result < 0) {
      throw new ErrnoException((int) -result);
    }
    ByteBuffer status = thread.memory.readStructure(statusAddress, StatusCalls.STAT_SIZE);
    return new Address.Unix(
        path,
        status.getLong(StatusCalls.DEVICE_OFFSET) + ":" + status.getLong(StatusCalls.INODE_OFFSET));
  }

  /** Does nothing if {@code address} is null. A {@code value} of null has the length 0. */
  static void writeAddress(
      GuestThread thread,
      Socket socket,
      @Nullable Address value,
      long address,
      long lengthAddress) {
    if (address != 0) {
      writeValue(
          thread,
          value == null ? new byte[0] : value.encodeAddress(socket.family),
          address,
          lengthAddress);
    }
  }

  /** Stores as much of {@code bytes} as the socklen_t at {@code lengthAddress} allows. */
  static void writeValue(GuestThread thread, byte[] bytes, long address, long lengthAddress) {
    int capacity = thread.memory.readInt(lengthAddress);
    if (capacity < 0) {
      throw new ErrnoException(EINVAL);
    }
    thread.memory.writeBytes(address, bytes, 0, Math.min(capacity, bytes.length));
    thread.memory.writeInt(lengthAddress, bytes.length);
  }
}
