package isofarm.worker.outbox;

import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Shape;
import isofarm.base.DurableFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Findings that wait on disk for the coordinator. Each is one checksummed file, and survives a
 * restart of the worker. Thread-safe.
 */
final class Spool {
  private static final Logger LOGGER = LoggerFactory.getLogger(Spool.class);
  private static final int FORMAT = 1;
  private static final String SUFFIX = ".finding";

  /** One spooled finding. {@code settled} completes once it is acknowledged or a duplicate. */
  record Entry(
      Path file, String campaignId, Shape shape, long size, CompletableFuture<Void> settled) {}

  private record Content(int format, String campaignId, FindingUpload upload, long checksum) {}

  private final Path directory;
  private final List<Entry> entries = new ArrayList<>();

  Spool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    for (File file : FileUtils.listFiles(directory.toFile(), null, false)) {
      if (file.getName().endsWith(SUFFIX)) {
        readContent(file.toPath()).ifPresent(content -> registerEntry(file.toPath(), content));
      } else {
        Files.delete(file.toPath());
      }
    }
  }

  /** Returns once the finding is on disk. */
  Entry addFinding(String campaignId, FindingUpload upload) throws IOException {
    Path file = directory.resolve(UUID.randomUUID() + SUFFIX);
    Content content = new Content(FORMAT, campaignId, upload, computeChecksum(upload));
    DurableFiles.writeAtomically(file, Json.MAPPER.writeValueAsBytes(content));
    return registerEntry(file, content);
  }

  /** Returns the finding, or nothing if its file is corrupt. */
  Optional<FindingUpload> readUpload(Entry entry) {
    return readContent(entry.file()).map(Content::upload);
  }

  void removeEntry(Entry entry) throws IOException {
    Files.deleteIfExists(entry.file());
    synchronized (this) {
      entries.remove(entry);
    }
  }

  synchronized List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  synchronized long measureSize() {
    return entries.stream().mapToLong(Entry::size).sum();
  }

  private synchronized Entry registerEntry(Path file, Content content) {
    Entry entry =
        new Entry(
            file,
            content.campaignId(),
            content.upload().shape(),
            file.toFile().length(),
            new CompletableFuture<>());
    entries.add(entry);
    return entry;
  }

  private static Optional<Content> readContent(Path file) {
    try {
      Content content = Json.MAPPER.readValue(file.toFile(), Content.class);
      if (content.format() != FORMAT) {
        throw new InvalidInputException(
            file + " has format " + content.format() + "; this version reads format " + FORMAT);
      }
      if (content.checksum() != computeChecksum(content.upload())) {
        throw new IOException("checksum mismatch");
      }
      return Optional.of(content);
    } catch (IOException e) {
      LOGGER.warn("ignoring the corrupt spool file {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  private static long computeChecksum(FindingUpload upload) {
    java.util.zip.CRC32C checksum = new java.util.zip.CRC32C();
    checksum.update(upload.finding());
    return checksum.getValue();
  }
}
