package isofarm.yardstick.catalog;

import java.util.List;

/** An engine with a set of bugs on. Each bug's name starts with the engine's and a hyphen. */
public record Build(String engine, List<String> bugNames) {
  /** Parses {@code ENGINE-clean}, or the names of bugs of one engine joined by {@code +}. */
  public static Build parseName(String name) {
    String engine = name.split("-", 2)[0];
    List<String> bugNames = List.of(name.split("\\+", -1));
    if (bugNames.stream().filter(bug -> bug.startsWith(engine + "-")).distinct().count()
        != bugNames.size()) {
      throw new IllegalArgumentException(
          "build " + name + " is not a set of distinct bugs of one engine");
    }
    return new Build(engine, name.equals(engine + "-clean") ? List.of() : bugNames);
  }

  public String formatName() {
    return bugNames.isEmpty() ? engine + "-clean" : String.join("+", bugNames);
  }

  public Build withBugs(List<String> newBugNames) {
    return new Build(engine, List.copyOf(newBugNames));
  }
}
