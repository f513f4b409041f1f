package isofarm.yardstick;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Finds out which of a build's bugs a case shows, by replaying it with subsets of them on. */
final class Attribution {
  interface Replayer {
    boolean reproducesWith(List<String> bugNames) throws IOException, InterruptedException;
  }

  private Attribution() {}

  /**
   * Returns the bugs that explain the case. There are several if each one suffices, or if they only
   * fail together, and none if the case does not reproduce.
   */
  static List<String> attributeCase(List<String> bugNames, Replayer replayer)
      throws IOException, InterruptedException {
    if (bugNames.size() <= 1) {
      return bugNames;
    }
    var sufficient = new ArrayList<String>();
    for (String bugName : bugNames) {
      if (replayer.reproducesWith(List.of(bugName))) {
        sufficient.add(bugName);
      }
    }
    if (sufficient.size() == 1 || !replayer.reproducesWith(bugNames)) {
      return sufficient;
    }
    var necessary = new ArrayList<String>();
    for (String bugName : sufficient.isEmpty() ? bugNames : sufficient) {
      if (!replayer.reproducesWith(
          bugNames.stream().filter(other -> !other.equals(bugName)).toList())) {
        necessary.add(bugName);
      }
    }
    return necessary.isEmpty() ? sufficient : necessary;
  }
}
