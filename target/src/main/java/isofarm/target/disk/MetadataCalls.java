package isofarm.target.disk;

import isofarm.target.syscall.Notification;
import isofarm.target.syscall.SystemCall;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Set;

/** Decodes the calls that change names or truncate files, for a {@link MetadataLog}. */
final class MetadataCalls {
  /** Those that take a path. */
  static final Set<SystemCall> PATH_CALLS =
      Set.of(
          SystemCall.OPEN,
          SystemCall.OPENAT,
          SystemCall.OPENAT2,
          SystemCall.CREAT,
          SystemCall.TRUNCATE,
          SystemCall.RENAME,
          SystemCall.RENAMEAT,
          SystemCall.RENAMEAT2,
          SystemCall.UNLINK,
          SystemCall.UNLINKAT,
          SystemCall.MKDIR,
          SystemCall.MKDIRAT,
          SystemCall.RMDIR,
          SystemCall.LINK,
          SystemCall.LINKAT,
          SystemCall.SYMLINK,
          SystemCall.SYMLINKAT,
          SystemCall.MKNOD,
          SystemCall.MKNODAT);

  private static final int AT_FDCWD = -100;
  private static final int RENAME_NOREPLACE = 1;

  private MetadataCalls() {}

  /**
   * Records {@code call}, or commits {@code log} if the call is never reverted. That includes
   * deletions: by default, SQLite commits by deleting its journal, without a sync.
   */
  static void recordCall(Notification call, MetadataLog log) throws IOException {
    try {
      switch (call.getCall()) {
        case CREAT -> log.recordOpen(readPath(call, 0), /* truncates= */ true);
        case OPEN -> log.recordOpen(readPath(call, 0), hasTruncateFlag(call, 1));
        case OPENAT -> log.recordOpen(readPathAt(call, 1), hasTruncateFlag(call, 2));
        case FTRUNCATE ->
            log.recordTruncation(
                call.getProcessFile("fd/" + (int) call.getArgument(0)).toRealPath(),
                call.getArgument(1));
        case TRUNCATE -> log.recordTruncation(readPath(call, 0), call.getArgument(1));
        case RENAME -> log.recordRename(readPath(call, 0), readPath(call, 1));
        case RENAMEAT, RENAMEAT2 -> {
          if (call.getCall() == SystemCall.RENAMEAT
              || (int) call.getArgument(4) <= RENAME_NOREPLACE) {
            log.recordRename(readPathAt(call, 1), readPathAt(call, 3));
          } else {
            log.commitChanges();
          }
        }
        default -> log.commitChanges();
      }
    } catch (IOException | InvalidPathException e) {
      // To keep the changes is a legal outcome, whatever the call does.
      log.commitChanges();
    }
  }

  private static boolean hasTruncateFlag(Notification call, int argumentIndex) {
    return (call.getArgument(argumentIndex) & SystemCall.Flags.O_TRUNC) != 0;
  }

  private static Path readPath(Notification call, int argumentIndex) throws IOException {
    return resolvePath(call, AT_FDCWD, argumentIndex);
  }

  /** Reads a path that is relative to the descriptor in the preceding argument. */
  private static Path readPathAt(Notification call, int argumentIndex) throws IOException {
    return resolvePath(call, (int) call.getArgument(argumentIndex - 1), argumentIndex);
  }

  /** Follows the symbolic links of all but the last name. */
  private static Path resolvePath(Notification call, int descriptor, int argumentIndex)
      throws IOException {
    Path path =
        call.getProcessFile(descriptor == AT_FDCWD ? "cwd" : "fd/" + descriptor)
            .resolve(call.readString(call.getArgument(argumentIndex)));
    Path parent = path.getParent();
    return parent == null ? path : parent.toRealPath().resolve(path.getFileName());
  }
}
