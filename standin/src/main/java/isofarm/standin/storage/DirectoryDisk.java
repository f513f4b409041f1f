package isofarm.standin.storage;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files in a data directory. */
public final class DirectoryDisk implements Disk {
  private final Path directory;
  private final Map<String, OutputStream> appendStreams = new HashMap<>();

  public DirectoryDisk(File directory) {
    this.directory = directory.toPath();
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
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void appendBytes(String fileName, byte[] bytes) {
    try {
      OutputStream stream = appendStreams.get(fileName);
      if (stream == null) {
        stream = new FileOutputStream(directory.resolve(fileName).toFile(), true);
        appendStreams.put(fileName, stream);
      }
      stream.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void replaceFile(String fileName, byte[] content) {
    try {
      closeAppendStream(fileName);
      Path temporaryFile = Files.write(directory.resolve("replacement.tmp"), content);
      Files.move(temporaryFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void deleteFile(String fileName) {
    try {
      closeAppendStream(fileName);
      Files.deleteIfExists(directory.resolve(fileName));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void closeAppendStream(String fileName) throws IOException {
    OutputStream stream = appendStreams.remove(fileName);
    if (stream != null) {
      stream.close();
    }
  }
}
