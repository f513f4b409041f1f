package isofarm.target.capture;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import isofarm.target.InstanceLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the files that the copy of a build reads from their original paths. */
public final class EscapeCheck {
  private EscapeCheck() {}

  /**
   * Starts the stored target {@code unpacked}, if the directory {@code bundle} that it was packed
   * from exists on this machine.
   *
   * @throws InconclusiveException if it reads or names a file of {@code bundle} that has changed
   */
  public static void checkBundle(TargetSpec unpacked, Path bundle, InstanceLimit limit)
      throws IOException, InterruptedException {
    RecordedStart start = Files.isDirectory(bundle) ? tryStart(unpacked, limit) : null;
    if (start != null) {
      var unused = compareOriginals(unpacked, bundle.toRealPath(), start, file -> true);
    }
  }

  /**
   * Starts the tested target {@code unpacked}. A data file that it names without opening it does
   * not count, because that may be a log which its own instances write later.
   *
   * @return the relative paths that it reads or looks for in {@code bundle}, or nothing if its
   *     start could not be recorded
   * @throws InconclusiveException if it depends on such a file that was changed or deleted
   */
  static Optional<List<Path>> checkTestedBundle(
      TargetSpec unpacked, Path bundle, InstanceLimit limit)
      throws IOException, InterruptedException {
    Path original = bundle.toRealPath();
    RecordedStart start = tryStart(unpacked, limit);
    if (start == null) {
      return Optional.empty();
    }
    Set<Path> readFiles = resolveLinks(start.readPaths());
    readFiles.removeAll(resolveLinks(start.writtenPaths()));
    List<Path> escapedPaths =
        compareOriginals(
            unpacked, original, start, file -> readFiles.contains(file) || FileKinds.isCode(file));
    Path root = Path.of(unpacked.directory()).toRealPath();
    for (Path file : readFiles) {
      Path copy = root.resolve(original.relativize(file));
      if (file.startsWith(original)
          && !file.startsWith(root)
          && !Files.exists(file)
          && Files.isRegularFile(copy)) {
        // A search path can list the original directory before the copy.
        if (!readFiles.contains(copy.toRealPath())) {
          throw createRefusal(file);
        }
        escapedPaths.add(original.relativize(file));
      }
    }
    return Optional.of(escapedPaths);
  }

  /** Returns null after a failed start, which the build's own tasks report. */
  private static @Nullable RecordedStart tryStart(TargetSpec unpacked, InstanceLimit limit)
      throws IOException, InterruptedException {
    try {
      return RecordedStart.recordStart(unpacked, limit);
    } catch (InconclusiveException | InvalidInputException e) {
      return null;
    }
  }

  private static Set<Path> resolveLinks(Set<Path> paths) {
    Set<Path> files = new HashSet<>();
    for (Path path : paths) {
      try {
        files.add(path.toFile().getCanonicalFile().toPath());
      } catch (IOException e) {
        files.add(path);
      }
    }
    return files;
  }

  /** Returns the relative paths of the inputs below {@code original}, which equal their copies. */
  private static List<Path> compareOriginals(
      TargetSpec unpacked, Path original, RecordedStart start, Predicate<Path> isInput)
      throws IOException {
    Path root = Path.of(unpacked.directory());
    List<Path> escapedPaths = new ArrayList<>();
    for (Path file : listOriginals(unpacked, start, root, path -> false)) {
      if (file.startsWith(original) && isInput.test(file)) {
        Path copy = root.resolve(original.relativize(file));
        if (Files.exists(copy) ? Files.mismatch(file, copy) >= 0 : FileKinds.isCode(file)) {
          throw createRefusal(file);
        } else if (Files.exists(copy)) {
          escapedPaths.add(original.relativize(file));
        }
      }
    }
    return escapedPaths;
  }

  private static InconclusiveException createRefusal(Path file) {
    return new InconclusiveException(
        "the stored build reads %s instead of its own copy; use a path relative to the bundle"
            .formatted(file));
  }

  /**
   * Returns the files outside {@code root} that a start of the copy of {@code spec} has used, and
   * the code that it may load from beside them.
   */
  static Set<Path> listOriginals(
      TargetSpec spec, RecordedStart start, Path root, Predicate<Path> isExcluded)
      throws IOException {
    BuildFiles read = new BuildFiles(spec.withLocation(root, word -> ""), start, isExcluded);
    Path realRoot = root.toRealPath();
    read.files.removeIf(file -> file.startsWith(realRoot));
    return read.files;
  }
}
