package isofarm.yardstick.catalog;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/** Describes the C++ engine in {@code yardstick/native}, whose README lists its switches. */
final class NativeEngine {
  static final String NAME = "native";

  /** Omits the held-out switches, which a build must name explicitly. */
  private static final String TUNING_SWITCHES =
      "race-1 race-4 race-5 race-6 race-7 race-8 background-1 background-3 background-4"
          + " background-6 background-7 disk-1 disk-2 disk-4 disk-5";

  private NativeEngine() {}

  static List<String> listTuningBugs() {
    return Stream.of(TUNING_SWITCHES.split(" ")).map(name -> NAME + "-" + name).toList();
  }

  static String formatSwitches(Build build) {
    return build.bugNames().stream()
        .map(name -> name.substring(NAME.length() + 1))
        .collect(joining(","));
  }

  static boolean needsFaults(Build build) {
    return build.bugNames().stream()
        .anyMatch(name -> name.startsWith("native-disk-") || name.equals("native-race-6"));
  }
}
