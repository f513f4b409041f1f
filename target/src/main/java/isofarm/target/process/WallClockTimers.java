package isofarm.target.process;

import static java.util.Objects.requireNonNullElse;

import com.sun.jna.Platform;
import java.io.File;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the timers of CLOCK_REALTIME that do not follow the offset of a {@link WallClock}. */
final class WallClockTimers {
  /** proc_pid_fdinfo(5) of a timerfd. Bit 0 of the octal flags is TFD_TIMER_ABSTIME. */
  private static final Pattern TIMER_DESCRIPTOR =
      Pattern.compile("(?m)^clockid: 0\nticks: \\d+\nsettime flags: \\d*[1357]$");

  /** proc_pid_timers(5), which does not show whether the deadline is absolute. */
  private static final Pattern POSIX_TIMER = Pattern.compile("(?m)^ClockID: 0$");

  /** proc_pid_syscall(5) of clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, ...). */
  private static final String ABSOLUTE_SLEEP = (Platform.isARM() ? 115 : 230) + " 0x0 0x1 ";

  private WallClockTimers() {}

  /** Returns the function that has set such a timer of process {@code pid}, or null if none has. */
  static @Nullable String findTimerFunction(long pid) {
    if (POSIX_TIMER.matcher(ProcessStatus.readProcessFile(pid, "timers")).find()) {
      return "timer_settime";
    } else if (readEntries(pid, "task", "/syscall")
        .anyMatch(call -> call.startsWith(ABSOLUTE_SLEEP))) {
      return "clock_nanosleep";
    }
    return readEntries(pid, "fdinfo", "").anyMatch(TIMER_DESCRIPTOR.asPredicate())
        ? "timerfd_settime"
        : null;
  }

  private static Stream<String> readEntries(long pid, String directory, String suffix) {
    String[] names = new File("/proc/" + pid + "/" + directory).list();
    return Arrays.stream(requireNonNullElse(names, new String[0]))
        .map(name -> ProcessStatus.readProcessFile(pid, directory + "/" + name + suffix));
  }
}
