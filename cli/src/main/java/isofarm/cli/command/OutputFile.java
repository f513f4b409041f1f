package isofarm.cli.command;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine;

/** Converts an option's value to a regular file that can be replaced or created. */
final class OutputFile implements CommandLine.ITypeConverter<Path> {
  @Override
  public Path convert(String text) {
    Path file = Path.of(text);
    if (text.endsWith("/") || (Files.exists(file) && !Files.isRegularFile(file))) {
      throw new CommandLine.TypeConversionException("'" + text + "' is not a regular file");
    }
    OutputDirectory.validateDirectory(requireNonNull(file.toAbsolutePath().getParent()));
    return file;
  }
}
