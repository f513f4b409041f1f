package isofarm.sandbox.call;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file that a call names.
 *
 * @param descriptor the directory of a relative path, or the file itself if the path is empty
 * @param path one character for each byte
 */
record PathArgument(int descriptor, String path) {
  static final int AT_FDCWD = -100;

  static PathArgument fromDescriptor(GuestThread thread, int index) {
    return new PathArgument(thread.getIntArgument(index), "");
  }

  static PathArgument fromPath(GuestThread thread, int index) {
    return new PathArgument(AT_FDCWD, thread.memory.readString(thread.getArgument(index)));
  }

  /** Reads a descriptor at {@code index} and the path after it, which may be null. */
  static PathArgument fromDescriptorAndPath(GuestThread thread, int index) {
    long address = thread.getArgument(index + 1);
    return new PathArgument(
        thread.getIntArgument(index), address == 0 ? "" : thread.memory.readString(address));
  }

  boolean isAbsolute() {
    return path.startsWith("/");
  }

  /** Returns the link in the host's /proc to the directory at which the path starts. */
  Path getBaseLink(GuestThread thread) {
    return ProcFiles.getPath(
        thread.tracee.hostTid,
        isAbsolute() ? "root" : descriptor == AT_FDCWD ? "cwd" : "fd/" + descriptor);
  }

  /** Returns the path through which the supervisor reaches the file. */
  Optional<Path> findHostPath(GuestThread thread) {
    return ProcFiles.parsePath(getBaseLink(thread) + "/" + path);
  }

  /** Returns the absolute path in the guest; none if the descriptor is no file. */
  Optional<Path> findGuestPath(GuestThread thread) {
    try {
      Path base = isAbsolute() ? Path.of("/") : Files.readSymbolicLink(getBaseLink(thread));
      return ProcFiles.parsePath(path)
          .map(base::resolve)
          .map(Path::normalize)
          .filter(Path::isAbsolute);
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
