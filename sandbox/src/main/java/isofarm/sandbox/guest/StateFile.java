package isofarm.sandbox.guest;

import isofarm.sandbox.linux.MappedFile;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.namespace.PrivateMounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of one thread's /proc/PID/task/TID/stat. A program may keep it open and read it
 * again, without a stop, to learn whether the thread sleeps. So each change is stored at once.
 */
final class StateFile {
  final Path guestPath;
  private final Path hostPath;
  private @Nullable MappedFile mapping;
  private final int stateOffset;

  StateFile(InitProcess init, int tid) throws IOException {
    guestPath = PrivateMounts.SUPERVISOR_DIRECTORY.resolve("stat" + tid);
    hostPath = init.getHostPath(guestPath);
    String content = tid + " (guest) R" + " 1".repeat(49) + "\n";
    stateOffset = content.indexOf('R');
    mapping = new MappedFile(Files.writeString(hostPath, content), content.length(), true);
  }

  /** Maps the file again, which a restore has recreated. */
  void remapFile() throws IOException {
    mapping = new MappedFile(hostPath, stateOffset + 1, true);
  }

  void forgetMapping() {
    mapping = null;
  }

  void setState(char state) {
    if (mapping != null) {
      mapping.bytes.put(stateOffset, (byte) state);
    }
  }

  /** Descriptors that remain open show a dead thread. */
  void deleteFile() {
    setState('X');
    if (mapping != null) {
      mapping.close();
    }
    // A failure leaves a small file in a tmpfs that ends with the instance.
    hostPath.toFile().delete();
  }
}
