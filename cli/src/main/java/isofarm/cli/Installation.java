package isofarm.cli;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;

/** The location of the running product, which the launcher scripts pass in. */
public final class Installation {
  private Installation() {}

  public static Path getLauncher() {
    return Path.of(System.getProperty("isofarm.home"), "bin", "isofarm");
  }

  /** Returns the command with which the user started isofarm, for printing commands to copy. */
  public static String getProgramName() {
    return requireNonNullElse(System.getenv("ISOFARM_PROGRAM"), "isofarm");
  }
}
