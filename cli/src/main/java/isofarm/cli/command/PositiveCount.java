package isofarm.cli.command;

import picocli.CommandLine;

/** Converts an option's value to an integer of at least 1. */
final class PositiveCount implements CommandLine.ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (!text.matches("[1-9]\\d{0,5}")) {
      throw new CommandLine.TypeConversionException(
          "expected an integer from 1 to 999999, got '" + text + "'");
    }
    return Integer.valueOf(text);
  }
}
