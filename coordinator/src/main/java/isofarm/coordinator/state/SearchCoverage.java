package isofarm.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import isofarm.config.Campaign;
import isofarm.config.SearchSettings;
import isofarm.config.TargetSpec;
import java.util.List;
import java.util.stream.Stream;

/** Compares what the fuzzing of two campaigns can reach. */
final class SearchCoverage {

  private SearchCoverage() {}

  static boolean coversGuarantees(Campaign later, Campaign first) {
    return later.model().implies(first.model())
        && later.isolation().compareTo(first.isolation()) >= 0
        && coversTarget(later.target(), first.target());
  }

  private static boolean coversTarget(TargetSpec later, TargetSpec first) {
    return later.faults().containsAll(first.faults())
        && later.nodes() >= first.nodes()
        && later.getMaxFaultyNodeCount() >= first.getMaxFaultyNodeCount()
        && later.limits().entrySet().stream()
            .allMatch(
                limit ->
                    limit.getValue() >= first.limits().getOrDefault(limit.getKey(), Long.MAX_VALUE))
        && first.settings().keySet().stream()
            .allMatch(name -> listValues(later, name).containsAll(listValues(first, name)));
  }

  private static List<String> listValues(TargetSpec target, String settingName) {
    return target
        .alternatives()
        .getOrDefault(settingName, Stream.ofNullable(target.settings().get(settingName)).toList());
  }

  static boolean coversSearch(SearchSettings later, SearchSettings first) {
    Double raceShare = later.raceShare();
    return first.disabledFeatures().containsAll(later.disabledFeatures())
        && later.sessions().maximum() >= first.sessions().maximum()
        && List.of(first.strategy(), SearchSettings.DEFAULT.strategy()).contains(later.strategy())
        && (raceShare == null
            || (0 < raceShare && raceShare < 1)
            || raceShare.equals(first.raceShare()))
        && requireNonNullElse(later.operations(), Integer.MAX_VALUE)
            >= requireNonNullElse(first.operations(), Integer.MAX_VALUE)
        && later.clientCommand().equals(first.clientCommand());
  }
}
