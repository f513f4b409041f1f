package isofarm.shrinker.feature;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.phenomenon.Access;
import isofarm.shrinker.phenomenon.Occurrence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;

/**
 * Where the faults of a schedule lie. Many bugs of replication have one symptom and need the same
 * kind of fault, and differ only in this. No experiment shows that a bug needs its shape, so that
 * separates variants, and never groups.
 */
public final class FaultShape {
  private FaultShape() {}

  /** Returns no name if the schedule has no fault, or the core no write. */
  public static List<String> listNames(Occurrence occurrence) {
    NavigableMap<Integer, Integer> endsByStart =
        occurrence.trace().getFaults().getEndIndexesByFault();
    Access write =
        occurrence.core().stream()
            .filter(access -> access.verb().isWrite())
            .min(Comparator.comparingInt(access -> access.transaction().endIndex()))
            .orElse(null);
    if (endsByStart.isEmpty() || write == null) {
      return List.of();
    }
    int replyIndex = write.transaction().endIndex();
    int commitIndex = write.transaction().stepIndexes().intStream().max().orElseThrow();
    List<String> names = new ArrayList<>();
    if (replyIndex < endsByStart.firstKey()) {
      names.add("commit:before-faults");
    } else if (endsByStart.headMap(replyIndex, true).values().stream()
        .anyMatch(endIndex -> endIndex > commitIndex)) {
      names.add("commit:during-fault");
    } else {
      names.add("commit:after-fault");
    }
    if (occurrence
        .trace()
        .getSteps()
        .subList(endsByStart.firstKey(), endsByStart.lastKey())
        .stream()
        .anyMatch(FaultShape::takesTime)) {
      names.add("successive-faults");
    }
    return names;
  }

  private static boolean takesTime(Step step) {
    return step.isRequest()
        || step.action() instanceof Action.Sleep
        || step.action() instanceof Action.AwaitRecovery
        || step.action() instanceof Action.AwaitLeader;
  }
}
