package isofarm.benchmarks.replication;

import isofarm.replication.Application;
import isofarm.replication.BlobHash;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Set;

/** Counts commands, so that a benchmark measures replication alone. */
final class CounterApplication implements Application {
  private long commandCount;

  @Override
  public byte[] applyCommand(byte[] command) {
    return ByteBuffer.allocate(Long.BYTES).putLong(++commandCount).array();
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    new DataOutputStream(output).writeLong(commandCount);
  }

  @Override
  public void readSnapshot(InputStream input) throws IOException {
    commandCount = new DataInputStream(input).readLong();
  }

  @Override
  public Set<BlobHash> listReferencedBlobs() {
    return Set.of();
  }
}
