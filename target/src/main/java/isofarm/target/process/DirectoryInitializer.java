package isofarm.target.process;

import java.io.IOException;
import java.nio.file.Path;

/** Prepares the empty data directory of a process before it starts. */
@FunctionalInterface
public interface DirectoryInitializer {
  DirectoryInitializer EMPTY = dataDirectory -> {};

  void initializeDirectory(Path dataDirectory) throws IOException, InterruptedException;

  /** Releases what a killed process held outside its memory, as a reboot would. */
  default void cleanAfterKill(Path dataDirectory) throws IOException, InterruptedException {}
}
