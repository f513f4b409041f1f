package isofarm.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The term and index of the highest entry that any start has applied, and a check word. After a
 * crash, it distinguishes committed entries from those that a leader may replace. It only decides
 * about a quarantine or the mark of damage, so it is not fsynced, and a failed write does not stop
 * the replica.
 */
public final class AppliedEntryFile {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedEntryFile.class);
  private static final int FILE_BYTES = 3 * Long.BYTES;

  private final Path path;
  private volatile TermIndex entry = TermIndex.valueOf(0, -1);

  /** Reads the file. A missing or corrupt one has the index -1. */
  public AppliedEntryFile(DataDirectory directory) throws IOException {
    path = directory.getGroupDirectory().resolve("applied-entry");
    ByteBuffer content =
        ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    if (content.limit() == FILE_BYTES) {
      long term = content.getLong();
      long index = content.getLong();
      if (content.getLong() == ~(term ^ index)) {
        entry = TermIndex.valueOf(term, index);
      }
    }
  }

  public TermIndex getEntry() {
    return entry;
  }

  /** Stores the entry unless one with a higher {@code index} is stored. */
  public void raiseEntry(long term, long index) {
    if (index > entry.getIndex()) {
      entry = TermIndex.valueOf(term, index);
      byte[] content =
          ByteBuffer.allocate(FILE_BYTES)
              .putLong(term)
              .putLong(index)
              .putLong(~(term ^ index))
              .array();
      try {
        Files.write(path, content, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      } catch (IOException e) {
        LOG.debug("cannot write {}", path, e);
      }
    }
  }
}
