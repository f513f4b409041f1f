package isofarm.target.capture;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.InstanceLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * Notices that the directory of a {@code bundle} differs from its unpacked copy, in a file that the
 * target may read by an absolute path. While all files are equal, it does not matter which ones it
 * reads, so only a difference costs the start of an {@link EscapeCheck}. Thread-safe.
 */
public final class BundleWatcher {
  /** Each replay asks for a check, so checks are this many times their duration apart. */
  private static final int CHECK_INTERVAL_FACTOR = 200;

  private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Path copyRoot;
  private final Path originalRoot;
  private final ReentrantLock lock = new ReentrantLock();

  /** By relative path, the change time at which the original was equal to its copy, or checked. */
  private final Map<Path, Optional<Object>> verifiedChangeTimes = new HashMap<>();

  private List<Path> watchedPaths = List.of();
  private long nextCheckNanos = System.nanoTime();
  private volatile boolean hasChanged;

  private BundleWatcher(Path copyRoot, Path originalRoot) {
    this.copyRoot = copyRoot;
    this.originalRoot = originalRoot;
  }

  /**
   * Watches the directory {@code bundle}, if it exists on this machine.
   *
   * @throws InconclusiveException if the target {@code unpacked} reads a file that differs already
   */
  public static BundleWatcher watchBundle(TargetSpec unpacked, Path bundle, InstanceLimit limit)
      throws IOException, InterruptedException {
    Path copyRoot = Path.of(unpacked.directory());
    BundleWatcher watcher = new BundleWatcher(copyRoot, bundle);
    if (Files.isDirectory(bundle)) {
      watcher.watchedPaths = listFiles(copyRoot).map(copyRoot::relativize).toList();
      if (watcher.hasDifference()) {
        watcher.selectWatchedPaths(unpacked, limit);
      }
    }
    return watcher;
  }

  /**
   * A start can fail on a directory that is half rebuilt. It is then repeated once a deleted file
   * returns or code changes. Other data is not watched, since a log changes for ever.
   */
  private void selectWatchedPaths(TargetSpec unpacked, InstanceLimit limit)
      throws IOException, InterruptedException {
    List<Path> fallbackPaths = new ArrayList<>();
    for (Path path : watchedPaths) {
      Optional<Object> changeTime = findChangeTime(path);
      if (changeTime.isEmpty() || FileKinds.isCode(copyRoot.resolve(path))) {
        verifiedChangeTimes.put(path, changeTime);
        fallbackPaths.add(path);
      }
    }
    watchedPaths =
        EscapeCheck.checkTestedBundle(unpacked, originalRoot, limit).orElse(fallbackPaths);
    // A path through a link to a directory is not among the listed files.
    watchedPaths.stream()
        .filter(path -> findChangeTime(path).isEmpty())
        .forEach(path -> verifiedChangeTimes.putIfAbsent(path, Optional.empty()));
  }

  /** Unlike {@link Files#walk}, this tolerates the files that running instances delete. */
  private static Stream<Path> listFiles(Path directory) {
    return TestedBuild.listEntries(directory).stream()
        .flatMap(
            entry ->
                Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)
                    ? listFiles(entry)
                    : Stream.of(entry).filter(Files::isRegularFile));
  }

  /** Once this has returned true, it always does. The next {@link #watchBundle} then decides. */
  public boolean hasChangedFiles() {
    if (!hasChanged && lock.tryLock()) {
      try {
        long startNanos = System.nanoTime();
        if (!hasChanged && startNanos - nextCheckNanos >= 0) {
          hasChanged = hasDifference();
          long endNanos = System.nanoTime();
          nextCheckNanos =
              endNanos
                  + Math.min(
                      MAX_CHECK_INTERVAL_NANOS, CHECK_INTERVAL_FACTOR * (endNanos - startNanos));
        }
      } finally {
        lock.unlock();
      }
    }
    return hasChanged;
  }

  private boolean hasDifference() {
    return watchedPaths.stream().anyMatch(this::differsFromCopy);
  }

  private boolean differsFromCopy(Path path) {
    Optional<Object> changeTime = findChangeTime(path);
    try {
      if (!changeTime.equals(verifiedChangeTimes.get(path))) {
        if (Files.mismatch(originalRoot.resolve(path), copyRoot.resolve(path)) >= 0) {
          return true;
        }
        verifiedChangeTimes.put(path, changeTime);
      }
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  /** Returns nothing if the original of {@code path} is missing. */
  private Optional<Object> findChangeTime(Path path) {
    try {
      return Optional.of(Files.getAttribute(originalRoot.resolve(path), "unix:ctime"));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
