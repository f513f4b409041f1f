package isofarm.target.disk;

import static java.util.Objects.requireNonNull;

import isofarm.target.syscall.Notification;
import isofarm.target.syscall.SystemCall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;

/**
 * The bytes of a file that an intercepted call is about to write.
 *
 * @param byteCount 0 for a call of which only the effect on the file's size is undone
 * @param isWriteThrough whether the data may be durable without a later sync
 */
record FileWrite(long offset, long byteCount, boolean isWriteThrough) {
  private static final int O_APPEND = 02000;

  /** O_SYNC includes this bit. */
  private static final int O_DSYNC = 010000;

  /** Durable on a device without a volatile cache, which a database may be configured to assume. */
  private static final int O_DIRECT = 040000;

  private static final int RWF_DSYNC = 2;
  private static final int RWF_SYNC = 4;
  private static final int RWF_APPEND = 16;
  private static final int IOVEC_SIZE = 16;
  private static final int IOV_MAX = 1024;

  static FileWrite decodeCall(Notification call, int descriptor) throws IOException {
    Map<String, String> fields = call.readProcessFields("fdinfo/" + descriptor);
    long position = Long.parseLong(requireNonNull(fields.get("pos")));
    long openFlags = Long.parseLong(requireNonNull(fields.get("flags")), 8);
    long callFlags = call.getCall() == SystemCall.PWRITEV2 ? call.getArgument(5) : 0;
    long offset =
        switch (call.getCall()) {
          case PWRITE64, PWRITEV, PWRITEV2 ->
              call.getArgument(3) < 0 ? position : call.getArgument(3);
          default -> position;
        };
    long byteCount =
        switch (call.getCall()) {
          case WRITE, PWRITE64 -> call.getArgument(2);
          case WRITEV, PWRITEV, PWRITEV2 -> sumVectorSizes(call);
          default -> 0;
        };
    boolean appends = (openFlags & O_APPEND) != 0 || (callFlags & RWF_APPEND) != 0;
    return new FileWrite(
        offset,
        appends ? 0 : byteCount,
        (openFlags & (O_DSYNC | O_DIRECT)) != 0 || (callFlags & (RWF_DSYNC | RWF_SYNC)) != 0);
  }

  private static long sumVectorSizes(Notification call) throws IOException {
    int count = Math.max(0, Math.min(IOV_MAX, (int) call.getArgument(2)));
    ByteBuffer vectors =
        ByteBuffer.wrap(call.readMemory(call.getArgument(1), count * IOVEC_SIZE))
            .order(ByteOrder.nativeOrder());
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += vectors.getLong(index * IOVEC_SIZE + Long.BYTES);
    }
    return byteCount;
  }
}
