package isofarm.target.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.base.InconclusiveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Copies the installed libfaketime without the functions that would change monotonic timers. */
final class FaketimeLibrary {
  static final String FILE_NAME = "libfaketimeMT.so.1";

  /** Where Debian, Fedora, Arch Linux and {@code make install} put the library. */
  private static final List<String> DIRECTORIES =
      List.of(
          "/usr/lib/x86_64-linux-gnu/faketime",
          "/usr/lib/aarch64-linux-gnu/faketime",
          "/usr/lib64/faketime",
          "/usr/lib/faketime",
          "/usr/local/lib/faketime");

  /** The library converts the absolute times of these as wall times, whichever clock they have. */
  private static final List<String> HIDDEN_FUNCTIONS =
      List.of("clock_nanosleep", "timer_settime", "timerfd_settime");

  private FaketimeLibrary() {}

  static void writeCopy(Path file) throws IOException {
    Path library =
        DIRECTORIES.stream()
            .map(directory -> Path.of(directory, FILE_NAME))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow(
                () ->
                    new InconclusiveException(
                        "the fault clock needs the package libfaketime: %s is in none of %s"
                            .formatted(FILE_NAME, DIRECTORIES)));
    String content = Files.readString(library, ISO_8859_1);
    for (String name : HIDDEN_FUNCTIONS) {
      // The names of the dynamic symbols precede the code and its strings. Under another name, a
      // function no longer overrides the C library's.
      content = content.replaceFirst(name + '\0', '_' + name.substring(1) + '\0');
    }
    Files.writeString(file, content, ISO_8859_1);
  }
}
