package isofarm.target.capture;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Finds the files that the copy of a build reads from their original paths. */
public final class EscapeCheck {
  private EscapeCheck() {}

  /**
   * Starts the target {@code unpacked}, if the directory {@code bundle} that it was packed from
   * exists on this machine.
   *
   * @throws InconclusiveException if it runs code from {@code bundle} that has changed since
   */
  public static void checkBundle(TargetSpec unpacked, Path bundle)
      throws IOException, InterruptedException {
    if (!Files.isDirectory(bundle) || unpacked.maxInstances() != null) {
      return;
    }
    Path root = Path.of(unpacked.directory());
    RecordedStart start;
    try {
      start = RecordedStart.recordStart(unpacked);
    } catch (InconclusiveException | InvalidInputException e) {
      return; // Its replays report a failed start, and need no recording.
    }
    Path original = bundle.toRealPath();
    for (Path file : listOriginals(unpacked, start, root)) {
      if (file.startsWith(original)) {
        Path copy = root.resolve(original.relativize(file));
        if (Files.exists(copy) ? Files.mismatch(file, copy) >= 0 : FileKinds.isCode(file)) {
          throw new InconclusiveException(
              "the stored build reads %s instead of its own copy; use a path relative to the bundle"
                  .formatted(file));
        }
      }
    }
  }

  /** Returns the files outside {@code root} that a start of the copy of {@code spec} has used. */
  static Set<Path> listOriginals(TargetSpec spec, RecordedStart start, Path root)
      throws IOException {
    BuildFiles read = new BuildFiles(spec.withLocation(root, word -> ""), start, path -> false);
    Path realRoot = root.toRealPath();
    read.usedFiles.removeIf(file -> file.startsWith(realRoot));
    return read.usedFiles;
  }
}
