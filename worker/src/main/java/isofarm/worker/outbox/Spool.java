package isofarm.worker.outbox;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.finding.FindingUpload;
import isofarm.base.DurableFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.history.finding.Fingerprint;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.CRC32C;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Findings that wait on disk for the coordinator. Each is one checksummed file, and survives a
 * restart of the worker. Thread-safe.
 */
final class Spool {
  private static final Logger LOGGER = LoggerFactory.getLogger(Spool.class);
  private static final int FORMAT = 3;
  private static final String SUFFIX = ".finding";
  private static final String QUARANTINE_DIRECTORY = "quarantine";

  /** Follows the campaign's id in a file name. */
  private static final char ID_SEPARATOR = '_';

  /** Offered for a file that cannot be read, so that its campaign counts a lost sighting. */
  private static final Fingerprint UNREADABLE = new Fingerprint("unreadable spool file", List.of());

  /** One spooled finding. */
  record Entry(
      Path file, String campaignId, Fingerprint fingerprint, String sampleKey, long size) {}

  @JsonIgnoreProperties("novelty") // Stored by format 2.
  private record Content(int format, String campaignId, FindingUpload upload, long checksum) {}

  private final Path directory;
  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  Spool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    for (File file : new TreeSet<>(FileUtils.listFiles(directory.toFile(), null, false))) {
      if (file.getName().endsWith(SUFFIX)) {
        loadFile(file);
      } else {
        Files.delete(file.toPath());
      }
    }
  }

  private void loadFile(File file) throws IOException {
    Optional<Content> content = readContent(file.toPath());
    int idLength = file.getName().indexOf(ID_SEPARATOR);
    if (content.isPresent()) {
      registerEntry(file.toPath(), content.get());
    } else if (idLength > 0) {
      entries.add(
          new Entry(
              file.toPath(),
              file.getName().substring(0, idLength),
              UNREADABLE,
              UNREADABLE.key(),
              file.length()));
    } else {
      quarantineFile(file.toPath());
    }
  }

  /** Returns once the finding is on disk. A finding that is spooled already changes nothing. */
  Entry addFinding(String campaignId, FindingUpload upload) throws IOException {
    // One sighting can be a candidate under two sample keys, of which only one is admitted.
    String hash =
        DigestUtils.sha256Hex(upload.getSampleKey() + DigestUtils.sha256Hex(upload.finding()));
    Path file = directory.resolve(campaignId + ID_SEPARATOR + hash + SUFFIX);
    for (Entry entry : entries) {
      if (entry.file().equals(file)) {
        return entry;
      }
    }
    Content content = new Content(FORMAT, campaignId, upload, computeChecksum(upload));
    DurableFiles.writeAtomically(file, Json.MAPPER.writeValueAsBytes(content));
    return registerEntry(file, content);
  }

  /** Returns the finding, or nothing if its file is corrupt. */
  Optional<FindingUpload> readUpload(Entry entry) {
    return readContent(entry.file()).map(Content::upload);
  }

  void removeEntry(Entry entry) throws IOException {
    entries.remove(entry);
    Files.deleteIfExists(entry.file());
  }

  /** Moves a refused or unreadable finding to a subdirectory that the worker never reads. */
  void quarantineEntry(Entry entry) throws IOException {
    entries.remove(entry);
    quarantineFile(entry.file());
  }

  private void quarantineFile(Path file) throws IOException {
    Path destination =
        Files.createDirectories(directory.resolve(QUARANTINE_DIRECTORY))
            .resolve(file.getFileName());
    Files.move(file, destination, StandardCopyOption.ATOMIC_MOVE);
    LOGGER.warn("a finding that cannot be uploaded is kept in {}", destination);
  }

  List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  List<Entry> listEntries(String campaignId) {
    return entries.stream().filter(entry -> entry.campaignId().equals(campaignId)).toList();
  }

  long measureSize() {
    return entries.stream().mapToLong(Entry::size).sum();
  }

  private Entry registerEntry(Path file, Content content) {
    Entry entry =
        new Entry(
            file,
            content.campaignId(),
            content.upload().fingerprint(),
            content.upload().getSampleKey(),
            file.toFile().length());
    entries.add(entry);
    return entry;
  }

  private static Optional<Content> readContent(Path file) {
    try {
      JsonNode tree = Json.MAPPER.readTree(file.toFile());
      int format = tree.path("format").asInt();
      if (format > FORMAT) {
        throw new InvalidInputException(
            file + " has format " + format + "; this version reads formats 1 to " + FORMAT);
      }
      if (format == 1 && tree.path("upload") instanceof ObjectNode upload) {
        migrateUpload(upload);
      }
      Content content = Json.MAPPER.treeToValue(tree, Content.class);
      if (content == null
          || content.upload() == null
          || content.checksum() != computeChecksum(content.upload())) {
        throw new IOException("checksum mismatch");
      }
      return Optional.of(content);
    } catch (IOException e) {
      LOGGER.warn("cannot read the spool file {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  /** The shape of format 1 becomes a fingerprint key, so a finding of each shape is admitted. */
  private static void migrateUpload(ObjectNode upload) {
    Fingerprint fingerprint = new Fingerprint(upload.at("/shape/key").asText(), List.of());
    upload.remove("shape");
    upload
        .put("host", "")
        .put("target_log", "")
        .set("fingerprint", Json.MAPPER.valueToTree(fingerprint));
  }

  private static long computeChecksum(FindingUpload upload) {
    CRC32C checksum = new CRC32C();
    checksum.update(upload.finding());
    return checksum.getValue();
  }
}
