package isofarm.yardstick;

import java.util.List;

/** An engine with a set of bugs on. */
record Build(String name, String engine, List<String> bugNames) {
  /** Returns the build of {@code engine} with {@code bugNames} on, named after them. */
  static Build combineBugs(String engine, List<String> bugNames) {
    return new Build(
        bugNames.isEmpty() ? engine + "-clean" : String.join("+", bugNames), engine, bugNames);
  }
}
