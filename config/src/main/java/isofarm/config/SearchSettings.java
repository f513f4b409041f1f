package isofarm.config;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The campaign keys that shape runs.
 *
 * @param strategy {@code portfolio}, {@code free} or one strategy's name
 * @param raceShare the share of runs that race statements; null lets the search choose
 * @param operations the number of operations in each run; null lets the search choose
 * @param disabledFeatures optional target features that workloads must not use
 * @param clientCommand an external client program that replaces the generated workload; empty for
 *     none
 */
public record SearchSettings(
    SessionRange sessions,
    String strategy,
    @Nullable Double raceShare,
    @Nullable Integer operations,
    List<String> disabledFeatures,
    List<String> clientCommand) {
  public static final SearchSettings DEFAULT =
      new SearchSettings(SessionRange.DEFAULT, "portfolio", null, null, List.of(), List.of());

  /** Returns these settings with {@code features} disabled as well. */
  public SearchSettings withDisabledFeatures(List<String> features) {
    List<String> union =
        Stream.concat(disabledFeatures.stream(), features.stream()).distinct().toList();
    return new SearchSettings(sessions, strategy, raceShare, operations, union, clientCommand);
  }

  SearchSettings withClientCommand(List<String> command) {
    return new SearchSettings(sessions, strategy, raceShare, operations, disabledFeatures, command);
  }
}
