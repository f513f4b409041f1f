package isofarm.target.capture;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import isofarm.target.InstanceLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the files that the copy of a build reads from their original paths. */
public final class EscapeCheck {
  private EscapeCheck() {}

  /**
   * Starts the target {@code unpacked}, if the directory {@code bundle} that it was packed from
   * exists on this machine.
   *
   * @return the relative paths of the files that it reads from {@code bundle} instead of the copy
   * @throws InconclusiveException if it runs code from {@code bundle} that has changed since
   */
  public static List<Path> checkBundle(TargetSpec unpacked, Path bundle, InstanceLimit limit)
      throws IOException, InterruptedException {
    if (!Files.isDirectory(bundle)) {
      return List.of();
    }
    Path root = Path.of(unpacked.directory());
    RecordedStart start;
    try {
      start = RecordedStart.recordStart(unpacked, limit);
    } catch (InconclusiveException | InvalidInputException e) {
      return List.of(); // Its replays report a failed start, and need no recording.
    }
    List<Path> escapedPaths = new ArrayList<>();
    Path original = bundle.toRealPath();
    for (Path file : listOriginals(unpacked, start, root, path -> false)) {
      if (file.startsWith(original)) {
        Path copy = root.resolve(original.relativize(file));
        if (Files.exists(copy) ? Files.mismatch(file, copy) >= 0 : FileKinds.isCode(file)) {
          throw new InconclusiveException(
              "the stored build reads %s instead of its own copy; use a path relative to the bundle"
                  .formatted(file));
        } else if (Files.exists(copy)) {
          escapedPaths.add(original.relativize(file));
        }
      }
    }
    return escapedPaths;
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
