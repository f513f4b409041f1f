package isofarm.sandbox.snapshot;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.file.WatchFile;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.namespace.InitProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The watches of an inotify instance, which ends when its node is killed. */
final class WatchImage {
  private static final Pattern WATCH =
      Pattern.compile("wd:(\\p{XDigit}+) ino:(\\p{XDigit}+) \\S+ mask:(\\p{XDigit}+)");
  private static final int IN_DELETE_SELF = 0x400;

  private final WatchFile file;
  private final NavigableMap<Integer, Path> paths;
  private final Map<Integer, Integer> masks = new HashMap<>();

  WatchImage(WatchFile file, InitProcess init) throws IOException {
    this.file = file;
    paths = file.getPathsByWatch();
    for (Matcher matcher = WATCH.matcher(file.describeWatches()); matcher.find(); ) {
      int watch = Integer.parseInt(matcher.group(1), 16);
      long inode = Long.parseUnsignedLong(matcher.group(2), 16);
      Path path = Objects.requireNonNull(paths.get(watch));
      FileStatus status = FileStatus.findStatus(init.getHostPath(path)).orElse(null);
      // An overlay shows other numbers in stat.
      if (status == null || (status.inode() != inode && !init.overlays.isInLayer(path))) {
        throw new SnapshotException("the target watches " + path + ", which has been renamed");
      }
      masks.put(watch, Integer.parseUnsignedInt(matcher.group(3), 16));
    }
  }

  /** The kernel numbers watches consecutively, so a removed one is added and removed again. */
  void restoreWatches(InitProcess init) {
    paths.forEach(
        (watch, savedPath) -> {
          Path path = masks.containsKey(watch) ? savedPath : SharedPage.FILE;
          if (file.addWatch(init.getHostPath(path), path, masks.getOrDefault(watch, IN_DELETE_SELF))
              != watch) {
            throw new SnapshotException("cannot watch " + savedPath + " again");
          } else if (!masks.containsKey(watch)) {
            file.removeWatch(watch);
          }
        });
    file.discardEvents();
  }
}
