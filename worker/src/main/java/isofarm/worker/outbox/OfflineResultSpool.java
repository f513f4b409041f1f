package isofarm.worker.outbox;

import isofarm.api.work.OfflineResult;
import isofarm.base.DurableFiles;
import isofarm.base.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The undelivered results of offline seeds, one file each. They survive a restart of the worker.
 */
record OfflineResultSpool(Path directory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OfflineResultSpool.class);

  record Entry(String campaignId, OfflineResult result) {}

  /** Deletes each file that cannot be parsed, such as that of an interrupted write. */
  List<Entry> readEntries() {
    List<Entry> entries = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      for (File file : FileUtils.listFiles(directory.toFile(), null, false)) {
        try {
          Entry entry = Json.MAPPER.readValue(file, Entry.class);
          if (!resolveFile(entry).equals(file.toPath())) {
            throw new IOException("its name does not match its content");
          }
          entries.add(entry);
        } catch (IOException e) {
          LOGGER.warn("deleting the unreadable offline result {}: {}", file, e.getMessage());
          FileUtils.deleteQuietly(file);
        }
      }
    }
    return entries;
  }

  /** After a failed write, {@code entry} is still delivered from memory. */
  void writeEntry(Entry entry) {
    try {
      Files.createDirectories(directory);
      DurableFiles.writeAtomically(resolveFile(entry), Json.MAPPER.writeValueAsBytes(entry));
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", resolveFile(entry), e.toString());
    }
  }

  void deleteEntry(Entry entry) {
    FileUtils.deleteQuietly(resolveFile(entry).toFile());
  }

  private Path resolveFile(Entry entry) {
    return directory.resolve(
        entry.result.workerId() + "_" + entry.result.sequenceNumber() + ".json");
  }
}
