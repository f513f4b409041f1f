package isofarm.replication.storage;

import isofarm.base.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedBiConsumer;
import org.apache.ratis.util.function.CheckedConsumer;

/**
 * A snapshot on disk: a CRC-32C of the rest, the format version, the membership entry, the state.
 *
 * @param lastEntry the last log entry that the snapshot includes
 */
public record SnapshotFile(Path path, TermIndex lastEntry) {
  public static final int FORMAT_VERSION = 2;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Pattern NAME = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");

  /** Returns the snapshots in {@code directory}, newest first. */
  public static List<SnapshotFile> listSnapshots(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(path -> NAME.matcher(path.getFileName().toString()))
        .filter(Matcher::matches)
        .map(
            name ->
                new SnapshotFile(
                    directory.resolve(name.group()),
                    TermIndex.valueOf(
                        Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))))
        .sorted(Comparator.comparing(SnapshotFile::lastEntry).reversed())
        .toList();
  }

  /** Writes a snapshot atomically and durably. */
  public static SnapshotFile writeSnapshot(
      Path directory,
      TermIndex lastEntry,
      LogEntryProto membership,
      CheckedConsumer<DataOutputStream, IOException> stateWriter)
      throws IOException {
    Path temporary = directory.resolve("snapshot.partial");
    Path target = directory.resolve("snapshot." + lastEntry.getTerm() + "_" + lastEntry.getIndex());
    try (FileChannel channel =
        FileChannel.open(temporary, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      CRC32C checksum = new CRC32C();
      OutputStream body = Channels.newOutputStream(channel.truncate(0).position(Integer.BYTES));
      DataOutputStream output =
          new DataOutputStream(
              new BufferedOutputStream(new CheckedOutputStream(body, checksum), BUFFER_BYTES)) {
            @Override
            public void close() {
              // The application may close its stream, but the checksum is still to be written.
            }
          };
      output.writeInt(FORMAT_VERSION);
      membership.writeDelimitedTo(output);
      stateWriter.accept(output);
      output.flush();
      channel.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()), 0);
      channel.force(true);
      DurableFiles.renameFile(temporary, target);
    } finally {
      Files.deleteIfExists(temporary);
    }
    return new SnapshotFile(target, lastEntry);
  }

  /** Returns whether the checksum matches. */
  public boolean isIntact() throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      byte[] stored = input.readNBytes(Integer.BYTES);
      CRC32C checksum = new CRC32C();
      long bodyBytes =
          new CheckedInputStream(input, checksum).transferTo(OutputStream.nullOutputStream());
      return bodyBytes > 0 && ByteBuffer.wrap(stored).getInt() == (int) checksum.getValue();
    }
  }

  /**
   * Passes the state and its format version to {@code stateReader} and returns the membership
   * entry. Verify first.
   */
  public LogEntryProto readSnapshot(
      CheckedBiConsumer<DataInputStream, Integer, IOException> stateReader) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES))) {
      input.skipNBytes(Integer.BYTES);
      int version = input.readInt();
      if (version < 1 || version > FORMAT_VERSION) {
        throw new IOException(path + " has format " + version + "; expected " + FORMAT_VERSION);
      }
      LogEntryProto membership = LogEntryProto.parseDelimitedFrom(input);
      stateReader.accept(input, version);
      return membership;
    }
  }
}
