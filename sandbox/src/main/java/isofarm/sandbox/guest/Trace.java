package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Registers.RSP;

import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.time.VirtualClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A hash of everything that the supervisor observes, and optionally a line for each event. */
public final class Trace implements AutoCloseable {
  private static final int HASHED_ARGUMENT_COUNT = 3;

  private final @Nullable PrintWriter writer;
  private final CRC32C checksum = new CRC32C();
  private long hash;
  private long eventCount;

  public Trace(@Nullable Path file) throws IOException {
    writer = file == null ? null : new PrintWriter(Files.newBufferedWriter(file));
  }

  public long getHash() {
    return hash;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Records one attempt of the pending call of {@code thread}. */
  public void recordCall(GuestThread thread, Syscall call, long result) {
    eventCount++;
    recordValue((long) thread.tid << 32 | call.number);
    recordValue(result);
    recordValue(thread.getTime());
    recordValue(thread.tracee.registers.getValue(RIP));
    recordValue(thread.tracee.registers.getValue(RSP));
    for (int index = 0; index < HASHED_ARGUMENT_COUNT; index++) {
      recordValue(thread.getArgument(index));
    }
    if (writer != null) {
      writeLine(
          thread,
          "%s(%x, %x, %x) = %s"
              .formatted(
                  call,
                  thread.getArgument(0),
                  thread.getArgument(1),
                  thread.getArgument(2),
                  result < -4096 ? "special" + (result - Long.MIN_VALUE) : result));
    }
  }

  public void recordEvent(GuestThread thread, String name, Object value) {
    eventCount++;
    recordValue((long) thread.tid << 32 ^ name.hashCode());
    recordValue(value.toString().hashCode());
    if (writer != null) {
      writeLine(thread, name + " " + value);
    }
  }

  public void recordBytes(byte[] bytes) {
    checksum.reset();
    checksum.update(bytes);
    recordValue(checksum.getValue());
  }

  private void recordValue(long value) {
    hash = Long.rotateLeft((hash ^ value) * 0x9e3779b97f4a7c15L, 29);
  }

  private void writeLine(GuestThread thread, String text) {
    Objects.requireNonNull(writer)
        .printf(
            "%d node=%d tid=%d %s rip=%x hash=%x%n",
            thread.getTime() - VirtualClock.START_TIME,
            thread.process.node.number,
            thread.tid,
            text,
            thread.tracee.registers.getValue(RIP),
            hash);
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
  }
}
