package isofarm.standin.storage;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files in a data directory. */
public final class DirectoryDisk implements Disk {
  private final Path directory;
  private final boolean syncsFiles;
  private final Map<String, FileOutputStream> appendStreams = new HashMap<>();

  /** With {@code syncsFiles}, each change is durable when its method returns. */
  public DirectoryDisk(File directory, boolean syncsFiles) {
    this.directory = directory.toPath();
    this.syncsFiles = syncsFiles;
    try {
      // A killed process can have left unsynced changes, on which the recovery will build.
      for (String fileName : listFileNames()) {
        syncFile(this.directory.resolve(fileName));
      }
      syncFile(this.directory);
    } catch (IOException e) {
      throw handleError(e);
    }
  }

  private void syncFile(Path file) throws IOException {
    if (syncsFiles) {
      try (FileChannel channel = FileChannel.open(file)) {
        channel.force(true);
      }
    }
  }

  /** After a failed write or sync, only a recovery can tell what is durable. */
  private UncheckedIOException handleError(IOException error) {
    if (syncsFiles) {
      System.err.println("stopping after a disk error: " + error);
      Runtime.getRuntime().halt(1);
    }
    return new UncheckedIOException(error);
  }

  @Override
  public List<String> listFileNames() {
    return List.of(requireNonNull(directory.toFile().list()));
  }

  @Override
  public byte[] readFile(String fileName) {
    Path file = directory.resolve(fileName);
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException e) {
      throw handleError(e);
    }
  }

  @Override
  public void appendBytes(String fileName, byte[] bytes) {
    try {
      FileOutputStream stream = appendStreams.get(fileName);
      if (stream == null) {
        stream = new FileOutputStream(directory.resolve(fileName).toFile(), true);
        appendStreams.put(fileName, stream);
        syncFile(directory);
      }
      stream.write(bytes);
      if (syncsFiles) {
        stream.getFD().sync();
      }
    } catch (IOException e) {
      throw handleError(e);
    }
  }

  @Override
  public void replaceFile(String fileName, byte[] content) {
    try {
      closeAppendStream(fileName);
      Path temporaryFile = Files.write(directory.resolve("replacement.tmp"), content);
      syncFile(temporaryFile);
      Files.move(temporaryFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
      syncFile(directory);
    } catch (IOException e) {
      throw handleError(e);
    }
  }

  @Override
  public void deleteFile(String fileName) {
    try {
      closeAppendStream(fileName);
      Files.deleteIfExists(directory.resolve(fileName));
      syncFile(directory);
    } catch (IOException e) {
      throw handleError(e);
    }
  }

  private void closeAppendStream(String fileName) throws IOException {
    OutputStream stream = appendStreams.remove(fileName);
    if (stream != null) {
      stream.close();
    }
  }
}
