package isofarm.replication.storage;

import isofarm.base.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The highest index that a group of one replica has acknowledged, followed by its complement. It
 * distinguishes a corrupt last entry, which no peer can restore, from an interrupted append.
 */
public final class CommitIndexFile {
  private static final long NO_INDEX = -1;
  private static final int FILE_BYTES = 2 * Long.BYTES;

  private final Path path;
  private long storedIndex = NO_INDEX;

  /** Reads the file. A missing or corrupt one has the index -1. */
  public CommitIndexFile(DataDirectory directory) throws IOException {
    path = directory.getGroupDirectory().resolve("commit-index");
    if (Files.exists(path)) {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
      if (content.limit() == FILE_BYTES && content.getLong(0) == ~content.getLong(Long.BYTES)) {
        storedIndex = content.getLong(0);
      }
    }
  }

  long getIndex() {
    return storedIndex;
  }

  /** Durably stores {@code index} unless a higher one is stored. */
  public void raiseIndex(long index) throws IOException {
    if (index > storedIndex) {
      DurableFiles.createMarker(path);
      byte[] content = ByteBuffer.allocate(FILE_BYTES).putLong(index).putLong(~index).array();
      Files.write(path, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      storedIndex = index;
    }
  }

  void deleteFile() throws IOException {
    Files.delete(path);
    storedIndex = NO_INDEX;
  }
}
