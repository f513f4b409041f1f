package isofarm.sandbox.call;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that a call names.
 *
 * @param descriptor the directory of a relative path, or the file itself if the path is empty
 * @param path one character for each byte
 */
record PathArgument(int descriptor, String path) {
  static final int AT_FDCWD = -100;
  private static final int MAX_SYMBOLIC_LINK_COUNT = 40;
  private static final Pattern DESCRIPTOR_PATH =
      Pattern.compile("/(?:dev|proc/(self|thread-self|\\d{1,9}))/fd/(\\d{1,9})");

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
    return findUnresolvedPath(thread).map(Path::normalize);
  }

  private Optional<Path> findUnresolvedPath(GuestThread thread) {
    try {
      Path base = isAbsolute() ? Path.of("/") : Files.readSymbolicLink(getBaseLink(thread));
      return ProcFiles.parsePath(path).map(base::resolve).filter(Path::isAbsolute);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns the descriptor of {@code thread} that this names, or a negative number. */
  int findDescriptor(GuestThread thread) {
    Matcher matcher = DESCRIPTOR_PATH.matcher(path);
    if (path.isEmpty() || !matcher.matches()) {
      return path.isEmpty() ? descriptor : -1;
    }
    String owner = Objects.requireNonNullElse(matcher.group(1), "self");
    return owner.endsWith("self") || Integer.parseInt(owner) == thread.process.pid
        ? Integer.parseInt(matcher.group(2))
        : -1;
  }

  /**
   * Returns the absolute path in the guest without symbolic links, except a final one unless {@code
   * followsLink}. Returns the root for a path that cannot be resolved.
   */
  Path resolvePath(GuestThread thread, boolean followsLink) {
    Path root = Path.of("/");
    Path resolved = root;
    Deque<Path> names = new ArrayDeque<>();
    findUnresolvedPath(thread).orElse(root).forEach(names::add);
    int linkCount = 0;
    // The supervisor would follow an absolute link into the host's files.
    while (!names.isEmpty()) {
      Path next = resolved.resolve(names.remove()).normalize();
      Path target = names.isEmpty() && !followsLink ? null : readLink(thread, next);
      if (target == null) {
        resolved = next;
        continue;
      } else if (++linkCount > MAX_SYMBOLIC_LINK_COUNT) {
        return root;
      }
      resolved = target.isAbsolute() ? root : resolved;
      for (int index = target.getNameCount() - 1; index >= 0; index--) {
        names.push(target.getName(index));
      }
    }
    return resolved;
  }

  /** Returns null unless {@code guestPath} is a link. Those of other processes count as none. */
  private static @Nullable Path readLink(GuestThread thread, Path guestPath) {
    String entry = "root" + guestPath;
    if (guestPath.startsWith("/proc") || guestPath.startsWith("/sys")) {
      if (guestPath.getNameCount() <= 2
          || !List.of("self", "thread-self", Integer.toString(thread.process.pid))
              .contains(guestPath.getName(1).toString())) {
        return null;
      }
      entry = guestPath.subpath(2, guestPath.getNameCount()).toString();
    }
    Path link = ProcFiles.getPath(thread.tracee.hostTid, entry);
    try {
      return FileStatus.findEntryStatus(link).filter(FileStatus::isSymbolicLink).isPresent()
          ? Files.readSymbolicLink(link)
          : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
