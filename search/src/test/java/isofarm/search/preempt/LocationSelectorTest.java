package isofarm.search.preempt;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.search.preempt.LocationSelector.StepKind;
import isofarm.search.swarm.SeededRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LocationSelectorTest {
  private static List<String> createLocations(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  /** Returns the preemptions by location, in steps that reach {@code listLocations} in order. */
  private static Map<String, Integer> runSteps(
      int stepCount, IntFunction<List<String>> listLocations, Predicate<String> isTried) {
    LocationSelector selector = new LocationSelector(new SeededRandom(1), () -> 0, isTried);
    Map<String, Integer> counts = new HashMap<>();
    for (int step = 0; step < stepCount; step++) {
      selector.startStep(StepKind.STATEMENT);
      listLocations.apply(step).stream()
          .map(location -> new Hit(1, location, SiteKind.ATOMIC, 1, 1, true, 0))
          .filter(selector::selectHit)
          .findFirst()
          .ifPresentOrElse(
              hit -> {
                selector.recordPreemption(hit);
                counts.merge(hit.location(), 1, Integer::sum);
              },
              selector::recordMiss);
    }
    return counts;
  }

  @Test
  void rareLocationsAfterFrequentOnesGetPreemptions() {
    List<String> frequent = createLocations("frequent", 200);
    List<String> all =
        Stream.concat(frequent.stream(), createLocations("rare", 10).stream()).toList();

    Map<String, Integer> counts =
        runSteps(10_000, step -> step % 100 == 0 ? all : frequent, location -> false);

    assertThat(counts).containsOnlyKeys(all);
  }

  @Test
  void laterRunPrefersTheLocationsThatTheCampaignHasTriedLeast() {
    List<String> tried = createLocations("tried", 100);
    List<String> untried = createLocations("untried", 100);
    Map<String, Integer> earlierCounts = new HashMap<>();
    tried.forEach(location -> earlierCounts.put(location, 100));
    untried.forEach(location -> earlierCounts.put(location, 1));
    TriedLocations campaign = new TriedLocations();
    assertThat(campaign.createFilter(7)).isEmpty();
    campaign.addCounts(TriedLocations.encodeCounts(earlierCounts));
    List<Integer> filter = campaign.createFilter(7);
    List<String> all = Stream.concat(tried.stream(), untried.stream()).toList();

    Map<String, Integer> counts =
        runSteps(
            1_500, step -> all, location -> TriedLocations.containsLocation(filter, location, 7));

    assertThat(untried.stream().mapToInt(location -> counts.getOrDefault(location, 0)).sum())
        .isGreaterThan(
            3 * tried.stream().mapToInt(location -> counts.getOrDefault(location, 0)).sum());
  }
}
