package isofarm.coordinator.state;

import isofarm.coordinator.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A campaign's target failures, grouped by cause with numbers ignored. */
@Stored
final class CrashLog {
  private static final int MAX_GROUP_COUNT = 32;

  /** Matches every number except an exit status or a signal, which tell causes apart. */
  private static final Pattern NUMBER = Pattern.compile("(?<!status |code |signal |\\d)\\d+");

  long totalCount;
  final List<Entry> entries = new ArrayList<>();

  /** The first failure with one cause, and the number of such failures. */
  record Entry(String key, long count, long seed, String host, Outcome.Crash example) {}

  /** Returns whether {@link #addCrash} would keep a failure with this cause as an example. */
  boolean needsExample(String cause) {
    return entries.size() < MAX_GROUP_COUNT && findIndex(normalizeCause(cause)) < 0;
  }

  void addCrash(Outcome.Crash crash, long seed, String host) {
    totalCount++;
    String key = normalizeCause(crash.cause());
    int index = findIndex(key);
    if (index >= 0) {
      Entry first = entries.get(index);
      entries.set(
          index, new Entry(key, first.count() + 1, first.seed(), first.host(), first.example()));
    } else if (entries.size() < MAX_GROUP_COUNT) {
      entries.add(new Entry(key, 1, seed, host, crash));
    }
  }

  private int findIndex(String key) {
    return entries.stream().map(Entry::key).toList().indexOf(key);
  }

  private static String normalizeCause(String cause) {
    return NUMBER.matcher(cause).replaceAll("N");
  }
}
