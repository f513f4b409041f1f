package isofarm.replication.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import isofarm.replication.Peer;
import isofarm.replication.gate.LogPosition;
import isofarm.replication.gate.Promises;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's {@link Promises} in shared memory, which survives the process but no reboot,
 * and which no rollback of the disk affects. A missing file is always safe: the replica then
 * recovers as if its disk were old.
 */
public final class PromiseFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PromiseFile.class);
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final String PREFIX = "isofarm-replica-";
  private static final int RECORD_BYTES = 4 * Long.BYTES;

  /** A member of a working group writes its file every few seconds. */
  private static final Duration MAX_AGE = Duration.ofDays(1);

  /** Not a channel, which an interrupt of any writing thread would close. */
  private final @Nullable RandomAccessFile output;

  private Promises promises;

  private PromiseFile(@Nullable RandomAccessFile output, Promises promises) {
    this.output = output;
    this.promises = promises;
  }

  /** The name has the member's address and not its directory, of which there can be copies. */
  public static Path getPath(Peer member) {
    return DIRECTORY.resolve(PREFIX + member.id() + "-" + member.host() + "-" + member.port());
  }

  /** Reads the previous process's promises, and replaces its file with an empty one. */
  public static PromiseFile openFile(Peer member) {
    Path path = getPath(member);
    try {
      deleteAbandonedFiles();
      Promises previous = readPromises(path);
      Files.deleteIfExists(path);
      Files.createFile(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      return new PromiseFile(new RandomAccessFile(path.toFile(), "rw"), previous);
    } catch (IOException e) {
      LOG.warn(
          "cannot use {}, so a restart will need a majority of open peers: {}", path, e.toString());
      return new PromiseFile(null, Promises.UNKNOWN);
    }
  }

  public synchronized Promises getPromises() {
    return promises;
  }

  /** Records a vote, an acknowledgement or a leader's entries, before a peer can receive them. */
  public void raiseBounds(long term, LogPosition entry) throws IOException {
    updatePromises(current -> current.raiseBounds(term, entry));
  }

  public synchronized void updatePromises(UnaryOperator<Promises> update) throws IOException {
    promises = update.apply(promises);
    if (output != null) {
      LogPosition entry = promises.lastEntry();
      output.seek(0);
      output.write(
          ByteBuffer.allocate(RECORD_BYTES)
              .putLong(promises.recordId())
              .putLong(promises.term())
              .putLong(entry.term())
              .putLong(entry.index())
              .array());
    }
  }

  private static Promises readPromises(Path path) throws IOException {
    if (!isOwnFile(path) || Files.size(path) != RECORD_BYTES) {
      return Promises.UNKNOWN;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    return new Promises(
        content.getLong(),
        content.getLong(),
        new LogPosition(content.getLong(), content.getLong()));
  }

  /** Every user can create files in the directory. */
  private static boolean isOwnFile(Path path) throws IOException {
    return Files.isRegularFile(path, NOFOLLOW_LINKS)
        && Files.getOwner(path, NOFOLLOW_LINKS).getName().equals(System.getProperty("user.name"));
  }

  private static void deleteAbandonedFiles() {
    long threshold = System.currentTimeMillis() - MAX_AGE.toMillis();
    Stream.ofNullable(
            DIRECTORY
                .toFile()
                .listFiles(
                    file -> file.getName().startsWith(PREFIX) && file.lastModified() < threshold))
        .flatMap(Arrays::stream)
        .forEach(File::delete);
  }

  @Override
  public synchronized void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }
}
