package isofarm.base;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps two processes from using one data directory. */
public final class DirectoryLocks {
  private DirectoryLocks() {}

  /**
   * Creates and locks {@code directory} until the channel is closed, or throws with {@code
   * conflictMessage}.
   */
  public static FileChannel lockDirectory(Path directory, String conflictMessage)
      throws IOException {
    FileChannel channel =
        FileChannel.open(
            Files.createDirectories(directory).resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new InvalidInputException(conflictMessage);
    }
    return channel;
  }
}
