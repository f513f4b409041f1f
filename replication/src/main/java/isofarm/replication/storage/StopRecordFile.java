package isofarm.replication.storage;

import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.replication.gate.StopRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link StopRecord} of the latest clean stop. A missing or outdated file is safe: the
 * replica then recovers as if its disk were old.
 */
public final class StopRecordFile {
  private static final Logger LOG = LoggerFactory.getLogger(StopRecordFile.class);

  private StopRecordFile() {}

  /** Returns null if the file is missing or corrupt. */
  public static @Nullable StopRecord readRecord(DataDirectory directory) {
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(getPath(directory)), StopRecord.class);
    } catch (IOException e) {
      LOG.debug("no usable stop record", e);
      return null;
    }
  }

  public static void writeRecord(DataDirectory directory, StopRecord record) throws IOException {
    DurableFiles.writeAtomically(getPath(directory), Json.MAPPER.writeValueAsBytes(record));
  }

  private static Path getPath(DataDirectory directory) {
    return directory.getRaftRoot().resolveSibling("stop-record.json");
  }
}
