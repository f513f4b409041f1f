package isofarm.cli.command;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import picocli.CommandLine;

/** Converts an option's value to a directory that is writable or can be created. */
final class OutputDirectory implements CommandLine.ITypeConverter<Path> {
  static final Path DEFAULT_PARENT = Path.of("isofarm-out");

  @Override
  public Path convert(String text) {
    if (text.isEmpty()) {
      throw new CommandLine.TypeConversionException("the path is empty");
    }
    Path directory = Path.of(text);
    validateDirectory(directory);
    return directory;
  }

  /** Checks the nearest ancestor of {@code directory} that exists, and creates nothing. */
  static void validateDirectory(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
      existing = requireNonNull(existing.getParent());
    }
    if (!Files.isDirectory(existing)) {
      throw new CommandLine.TypeConversionException(existing + " is not a directory");
    }
    if (!Files.isWritable(existing) || !Files.isExecutable(existing)) {
      throw new CommandLine.TypeConversionException(existing + " is not writable");
    }
  }
}
