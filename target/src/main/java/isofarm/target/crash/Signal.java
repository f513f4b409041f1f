package isofarm.target.crash;

import java.util.Arrays;
import java.util.Optional;

/** The signals that end a crashing process. */
enum Signal {
  SIGILL(4),
  SIGABRT(6),
  SIGBUS(7),
  SIGFPE(8),
  SIGKILL(9),
  SIGSEGV(11);

  private static final int EXIT_CODE_BASE = 128;

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  static Optional<Signal> fromExitCode(int exitCode) {
    return Arrays.stream(values())
        .filter(signal -> signal.number + EXIT_CODE_BASE == exitCode)
        .findFirst();
  }

  /** Returns whether the process can have chosen to end with {@code exitCode}. */
  static boolean isDeliberateExit(int exitCode) {
    return fromExitCode(exitCode).orElse(SIGABRT) == SIGABRT;
  }
}
