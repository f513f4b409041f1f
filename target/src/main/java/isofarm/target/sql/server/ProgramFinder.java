package isofarm.target.sql.server;

import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a server's programs in {@code target.bin_dir}, or else on PATH. */
public final class ProgramFinder {
  private final Path workingDirectory;
  private final @Nullable Path binDirectory;
  private final String searchPath;

  ProgramFinder(TargetSpec spec, Path workingDirectory) {
    this.workingDirectory = workingDirectory;
    binDirectory =
        spec.binDir() == null ? null : workingDirectory.resolve(spec.binDir()).normalize();
    searchPath = spec.env().getOrDefault("PATH", System.getenv().getOrDefault("PATH", ""));
  }

  /** Returns the absolute path of the executable {@code name}. */
  String findProgram(String name) {
    Stream<Path> directories =
        binDirectory == null
            ? Stream.of(searchPath.split(":", -1)).map(workingDirectory::resolve)
            : Stream.of(binDirectory);
    // MariaDB's packages spread their programs over sibling directories.
    return directories
        .flatMap(
            directory ->
                Stream.of(
                    directory,
                    directory.resolveSibling("bin"),
                    directory.resolveSibling("sbin"),
                    directory.resolveSibling("scripts")))
        .map(directory -> directory.resolve(name))
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    binDirectory == null
                        ? name + " is not on PATH; set target.bin_dir to the directory that has it"
                        : "target.bin_dir " + binDirectory + " has no executable " + name))
        .toString();
  }

  /** Returns the only match of {@code glob} in {@code bin_dir}, or nothing if that is not set. */
  Optional<Path> findInBinDirectory(String glob) {
    if (binDirectory == null) {
      return Optional.empty();
    }
    List<Path> matches = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(binDirectory, glob)) {
      files.forEach(matches::add);
    } catch (IOException e) {
      throw new InvalidInputException("cannot list target.bin_dir: " + e, e);
    }
    if (matches.size() != 1) {
      throw new InvalidInputException(
          "expected one %s in target.bin_dir %s, found %d"
              .formatted(glob, binDirectory, matches.size()));
    }
    return Optional.of(matches.get(0));
  }
}
