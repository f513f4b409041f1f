package isofarm.replication.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.base.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reduces the Raft directory to its longest verifiable prefix before Ratis reads it.
 *
 * <p>This turns corruption into a rollback, from which the recovery gate recovers. Discarded files
 * go to the quarantine directory.
 */
public final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final Pattern VOTE_FILE =
      Pattern.compile(
          "(?:(?:#[ -~]*|votedFor=[\\w.-]*)\n)*term=(\\d{1,18})\n(?:votedFor=[\\w.-]*\n)?");
  private static final long OPEN_END = Long.MAX_VALUE;

  private final DataDirectory directory;
  private final CommitIndexFile commitIndexFile;
  private final long appliedIndex;

  private record Segment(Path path, long startIndex, long endIndex) {}

  private LogRepair(DataDirectory directory) throws IOException {
    this.commitIndexFile = new CommitIndexFile(directory);
    this.appliedIndex = new AppliedEntryFile(directory).getEntry().getIndex();
    this.directory = directory;
  }

  public static void repairDirectory(DataDirectory directory) throws IOException {
    LogRepair repair = new LogRepair(directory);
    DurableFiles.createDirectories(directory.getLogDirectory());
    DurableFiles.createDirectories(directory.getSnapshotDirectory());
    repair.deleteTemporaryFiles();
    Optional<SnapshotFile> snapshot = repair.selectSnapshot();
    TermIndex snapshotEntry =
        snapshot.map(SnapshotFile::lastEntry).orElse(TermIndex.valueOf(0, -1));
    long lastTerm = repair.truncateLog(snapshotEntry.getIndex());
    repair.repairVoteFile(Math.max(lastTerm, snapshotEntry.getTerm()));
    repair.restoreMembershipFile(snapshot);
    // A killed process leaves entries in the page cache, which Ratis would treat as durable.
    DurableFiles.syncTree(directory.getGroupDirectory());
  }

  private void deleteTemporaryFiles() throws IOException {
    for (Path path : DurableFiles.listDirectory(directory.getGroupDirectory())) {
      if (path.getFileName().toString().contains("tmp")) {
        FileUtils.deleteFully(path);
      }
    }
  }

  private Optional<SnapshotFile> selectSnapshot() throws IOException {
    for (SnapshotFile snapshot : SnapshotFile.listSnapshots(directory.getSnapshotDirectory())) {
      if (snapshot.isIntact()) {
        return Optional.of(snapshot);
      }
      Files.move(snapshot.path(), reserveQuarantine(snapshot.path(), "its checksum is wrong"));
    }
    return Optional.empty();
  }

  /** Keeps the contiguous entries that extend the snapshot, and returns the last one's term. */
  private long truncateLog(long snapshotIndex) throws IOException {
    long nextIndex = snapshotIndex + 1;
    long lastTerm = 0;
    boolean first = true;
    boolean truncated = false;
    for (Segment segment : listSegments()) {
      if (segment.endIndex <= snapshotIndex) {
        Files.delete(segment.path);
      } else if (truncated
          || (first ? segment.startIndex > nextIndex : segment.startIndex != nextIndex)) {
        Files.move(segment.path, reserveQuarantine(segment.path, "earlier entries are missing"));
        truncated = true;
      } else {
        SegmentScan scan =
            SegmentScan.scanSegment(segment.path, segment.startIndex, segment.endIndex);
        truncated = truncateSegment(segment, scan, nextIndex);
        if (scan.nextIndex() > nextIndex) {
          nextIndex = scan.nextIndex();
          lastTerm = scan.lastTerm();
          first = false;
        }
      }
    }
    if (nextIndex <= commitIndexFile.getIndex()) {
      LOG.warn(
          "the acknowledged entries {} to {} are missing from the log",
          nextIndex,
          commitIndexFile.getIndex());
      directory.markDamaged();
      commitIndexFile.deleteFile();
    }
    return lastTerm;
  }

  /** Cuts {@code segment} to its valid prefix and returns whether later segments are unusable. */
  private boolean truncateSegment(Segment segment, SegmentScan scan, long firstNeededIndex)
      throws IOException {
    boolean closed = segment.endIndex != OPEN_END;
    boolean lacksCommittedEntry =
        Math.max(scan.nextIndex(), firstNeededIndex) <= commitIndexFile.getIndex();
    // An applied entry was synced, so zeros in its place are no interrupted append.
    boolean isTorn =
        !scan.corrupt()
            || (scan.hasZeroSector()
                && appliedIndex < Math.max(scan.nextIndex(), firstNeededIndex));
    boolean damaged =
        closed ? scan.nextIndex() <= segment.endIndex : (!isTorn || lacksCommittedEntry);
    if (damaged) {
      String reason = "entry " + scan.nextIndex() + " is corrupt";
      Files.copy(segment.path, reserveQuarantine(segment.path, reason));
    }
    if (scan.nextIndex() <= firstNeededIndex) {
      Files.delete(segment.path);
      return damaged;
    }
    try (FileChannel channel = FileChannel.open(segment.path, StandardOpenOption.WRITE)) {
      channel.truncate(scan.validBytes());
    }
    if (damaged) {
      Files.move(
          segment.path,
          segment.path.resolveSibling("log_inprogress_" + segment.startIndex),
          StandardCopyOption.ATOMIC_MOVE);
    }
    return damaged || !closed;
  }

  private List<Segment> listSegments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path path : DurableFiles.listDirectory(directory.getLogDirectory())) {
      Matcher name = SEGMENT_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        segments.add(
            name.group(1) != null
                ? new Segment(path, Long.parseLong(name.group(1)), OPEN_END)
                : new Segment(path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex));
    return segments;
  }

  /** The vote file has no checksum. A lower term or a forgotten vote is a rollback. */
  private void repairVoteFile(long lastLogTerm) throws IOException {
    Path file = directory.getLogDirectory().resolve("raft-meta");
    Matcher content =
        VOTE_FILE.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    if (!content.matches() || Long.parseLong(content.group(1)) < lastLogTerm) {
      Files.writeString(file, "term=" + lastLogTerm + "\nvotedFor=\n", ISO_8859_1);
    }
  }

  /** This file has no checksum either, and may be ahead of a truncated log, so it is derived. */
  private void restoreMembershipFile(Optional<SnapshotFile> snapshot) throws IOException {
    Path file = directory.getLogDirectory().resolve("raft-meta.conf");
    Files.deleteIfExists(file);
    if (snapshot.isPresent()) {
      Files.write(file, snapshot.get().readSnapshot((state, version) -> {}).toByteArray());
    }
  }

  /** Marks the directory as damaged and returns an unused path for {@code file}. */
  private Path reserveQuarantine(Path file, String reason) throws IOException {
    Path quarantine = DurableFiles.createDirectories(directory.getQuarantineDirectory());
    LOG.warn("discarding {} because {}; a copy stays in {}", file, reason, quarantine);
    if (!directory.isDamaged()) {
      for (Path path : DurableFiles.listDirectory(quarantine)) {
        if (!Files.isDirectory(path)) {
          Files.delete(path);
        }
      }
      directory.markDamaged();
    }
    Path target = quarantine.resolve(file.getFileName());
    Files.deleteIfExists(target);
    return target;
  }
}
