package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Registers.RIP;

import isofarm.sandbox.network.Network;
import isofarm.sandbox.network.StreamSocket;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread use one socket without a stop. Before the thread is resumed, the socket's state is
 * copied to the {@link SharedPage}; after it has stopped, its reads and its write are applied to
 * the socket. Nothing else runs in between, so the copy is exact.
 *
 * <p>Between two stops, a thread may receive the bytes that are queued, get one EAGAIN, and send
 * once. Any other call takes the system call. The fields are those of src/main/asm/guest.s.
 */
public final class SocketBuffer {
  private static final int DESCRIPTOR_OFFSET = 24;
  private static final int IMPLIED_FLAGS_OFFSET = 28;
  private static final int EMPTY_MASK_OFFSET = 32;
  private static final int RECEIVE_START_OFFSET = 40;
  private static final int RECEIVE_END_OFFSET = 48;
  private static final int SEND_CAPACITY_OFFSET = 56;
  private static final int SEND_LENGTH_OFFSET = 64;
  private static final int RECEIVE_BUFFER_OFFSET = 0x8000;
  private static final int SEND_BUFFER_OFFSET = 0xc000;
  private static final int BUFFER_SIZE = 0x4000;
  private static final int MSG_DONTWAIT = 0x40;

  private final ByteBuffer page;
  private final ByteBuffer receiveBuffer;
  private final Trace trace;
  private @Nullable StreamSocket socket;

  SocketBuffer(SharedPage sharedPage, Trace trace) {
    this.trace = trace;
    page = sharedPage.mapping;
    receiveBuffer = page.slice(RECEIVE_BUFFER_OFFSET, BUFFER_SIZE);
  }

  /** Publishes the socket that {@code thread} has used last. */
  public void publishSocket(GuestThread thread) {
    // A short read would tell an edge-triggered reader that the queue is empty.
    socket =
        thread.process.descriptors.findFile(thread.lastDescriptor) instanceof StreamSocket stream
                && stream.isOpenInBothDirections()
                && stream.getReadableByteCount() <= BUFFER_SIZE
            ? stream
            : null;
    // Only a stop shows which goroutine serves a client.
    if (socket != null && thread.process.hasGoroutines && socket.getReadableByteCount() > 0) {
      socket = null;
    }
    page.putInt(DESCRIPTOR_OFFSET, thread.lastDescriptor)
        .putInt(IMPLIED_FLAGS_OFFSET, socket != null && socket.isNonblocking ? MSG_DONTWAIT : 0)
        .putInt(EMPTY_MASK_OFFSET, socket == null ? 0 : MSG_DONTWAIT)
        .putLong(RECEIVE_START_OFFSET, 0)
        .putLong(
            RECEIVE_END_OFFSET,
            socket == null ? 0 : Math.max(0, socket.readData(receiveBuffer.clear(), true)))
        .putLong(
            SEND_CAPACITY_OFFSET,
            socket == null ? 0 : Math.min(BUFFER_SIZE, socket.getWritableByteCount()))
        .putLong(SEND_LENGTH_OFFSET, 0);
  }

  /** Applies what {@code thread} has done since {@link #publishSocket}. */
  public void applyCalls(GuestThread thread) {
    int receivedCount = page.getInt(RECEIVE_START_OFFSET);
    int sentCount = page.getInt(SEND_LENGTH_OFFSET);
    if (socket != null && receivedCount > 0) {
      thread.servesClient |= socket.connectsNodes(thread.process.node.number, Network.CLIENT_NODE);
      trace.recordEvent(
          thread,
          "buffered receive",
          socket.readData(receiveBuffer.clear().limit(receivedCount), false));
    }
    if (socket != null && sentCount > 0) {
      byte[] bytes = new byte[sentCount];
      page.get(SEND_BUFFER_OFFSET, bytes);
      trace.recordBytes(bytes);
      trace.recordEvent(thread, "buffered send", socket.writeData(bytes));
    }
    socket = null;
  }

  /** At a SIGSEGV in the fast path, continues with the system call, which then gives EFAULT. */
  public static boolean recoverFromFault(GuestThread thread) {
    thread.tracee.loadRegisters();
    long address = thread.tracee.registers.getValue(RIP);
    boolean isInFastPath =
        address >= SharedPage.BUFFERED_CALL_ADDRESS
            && address < SharedPage.BUFFERED_CALL_FAULT_ADDRESS;
    if (isInFastPath) {
      thread.tracee.registers.setValue(RIP, SharedPage.BUFFERED_CALL_FAULT_ADDRESS);
      thread.tracee.storeRegisters();
    }
    return isInFastPath;
  }
}
