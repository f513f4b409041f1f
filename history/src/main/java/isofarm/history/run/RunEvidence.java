package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.config.ConsistencyModel;
import isofarm.config.FaultType;
import isofarm.history.step.FaultNames;
import isofarm.history.step.Verb;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the replies of one or more runs show about the target, apart from failures.
 *
 * @param effectiveCounts for each operation verb that was sent, the operations of committed
 *     transactions that wrote, or that read data before their transaction's first write and thus
 *     saw another's commit
 * @param violatedModels the models, beyond the campaign's, that a sample of the steps violated
 * @param faultCounts the steps that started a fault, by name. A stall counts only once a link of
 *     its instance has had a message
 * @param visibilities null unless stored by format 2, which counted stale reads instead of proving
 *     lost writes, and did not check the models of atomic visibility
 */
public record RunEvidence(
    Map<Verb, Long> effectiveCounts,
    List<ConsistencyModel> violatedModels,
    Map<String, Long> faultCounts,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Verb, Visibility> visibilities) {
  public static final RunEvidence NONE = new RunEvidence(Map.of(), List.of(), Map.of());

  public record Visibility(long readCount, long staleCount) {
    Visibility addCounts(Visibility other) {
      return new Visibility(readCount + other.readCount, staleCount + other.staleCount);
    }
  }

  public RunEvidence(
      Map<Verb, Long> effectiveCounts,
      List<ConsistencyModel> violatedModels,
      Map<String, Long> faultCounts) {
    this(effectiveCounts, violatedModels, faultCounts, null);
  }

  /** Returns the models that held and that no other such model implies. */
  public List<ConsistencyModel> listStrongestModels() {
    Set<ConsistencyModel> models = EnumSet.allOf(ConsistencyModel.class);
    violatedModels.forEach(models::remove);
    models.removeIf(model -> visibilities != null && model.promisesOnlyAtomicVisibility());
    return ConsistencyModel.listStrongest(models);
  }

  /** Returns those of {@code faults} that no step has started. */
  public List<FaultType> listUninjectedFaults(List<FaultType> faults) {
    return faults.stream()
        .filter(
            type ->
                faultCounts.keySet().stream().noneMatch(name -> FaultNames.findType(name) == type))
        .toList();
  }

  public RunEvidence addEvidence(RunEvidence other) {
    Map<Verb, Visibility> sums = new TreeMap<>();
    Stream.of(visibilities, other.visibilities)
        .filter(Objects::nonNull)
        .forEach(
            map -> map.forEach((verb, counts) -> sums.merge(verb, counts, Visibility::addCounts)));
    return new RunEvidence(
        RunStatistics.mergeCounts(effectiveCounts, other.effectiveCounts),
        Stream.concat(violatedModels.stream(), other.violatedModels.stream())
            .distinct()
            .sorted()
            .toList(),
        RunStatistics.mergeCounts(faultCounts, other.faultCounts),
        visibilities == null && other.visibilities == null ? null : sums);
  }
}
