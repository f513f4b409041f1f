package isofarm.cli.command;

import picocli.CommandLine;

/** Converts an option's value to a TCP port to listen on; 0 lets the system choose. */
final class PortNumber implements CommandLine.ITypeConverter<Integer> {
  static final int MAX_PORT = 65_535;

  @Override
  public Integer convert(String text) {
    if (!text.matches("\\d{1,5}") || Integer.parseInt(text) > MAX_PORT) {
      throw new CommandLine.TypeConversionException(
          "expected a port from 0 to " + MAX_PORT + ", got '" + text + "'");
    }
    return Integer.valueOf(text);
  }
}
