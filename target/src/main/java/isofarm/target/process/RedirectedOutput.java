package isofarm.target.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Copies to a node's log what its processes write to a standard error that they have redirected to
 * a file. Only the node's own directory counts, since other instances can share a file elsewhere.
 */
final class RedirectedOutput {
  private final Path directory;
  private final LogTail log;
  private final Map<Path, Long> offsetsByFile = new HashMap<>();

  RedirectedOutput(Path directory, LogTail log) {
    this.directory = directory;
    this.log = log;
  }

  /** Follows the files of {@code processes} from now on, also after their exits. */
  void findFiles(Collection<ProcessStatus> processes) {
    for (ProcessStatus process : processes) {
      try {
        Path file = Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/fd/2"));
        if (file.isAbsolute()
            && file.startsWith(directory.toRealPath())
            && Files.isRegularFile(file)) {
          offsetsByFile.putIfAbsent(file, 0L);
        }
      } catch (IOException e) {
        // The process has exited, or belongs to another user.
      }
    }
  }

  /** Returns whether any file has grown since the previous call. */
  boolean copyNewOutput() {
    Map<Path, Long> earlierOffsets = Map.copyOf(offsetsByFile);
    offsetsByFile.replaceAll(this::copyFile);
    return !offsetsByFile.equals(earlierOffsets);
  }

  /** Returns the next offset. A restart may have truncated or removed {@code file}. */
  private long copyFile(Path file, long offset) {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      long endOffset = input.length();
      input.seek(endOffset < offset ? 0 : offset);
      byte[] chunk = new byte[8 << 10];
      while (input.getFilePointer() < endOffset) {
        int length = input.read(chunk);
        if (length < 0) {
          break;
        }
        log.appendOutput(chunk, length);
      }
      return input.getFilePointer();
    } catch (IOException e) {
      return 0;
    }
  }
}
