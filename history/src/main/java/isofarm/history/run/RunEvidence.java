package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Verb;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the replies of one or more runs show about the target, apart from failures.
 *
 * @param effectiveCounts for each operation verb that was sent, the operations of committed
 *     transactions that wrote, or that read data before their transaction's first write and thus
 *     saw another's commit
 * @param violatedModels the models, beyond the campaign's, that a sample of the steps violated
 * @param faultCounts the steps {@code kill}, {@code pause} and {@code stall}, by name
 */
@JsonIgnoreProperties("visibilities") // Format 2 stored counts of stale reads.
public record RunEvidence(
    Map<Verb, Long> effectiveCounts,
    List<ConsistencyModel> violatedModels,
    Map<String, Long> faultCounts) {
  public static final RunEvidence NONE = new RunEvidence(Map.of(), List.of(), Map.of());

  /** Returns the models that held and that no other such model implies. */
  public List<ConsistencyModel> listStrongestModels() {
    Set<ConsistencyModel> models = EnumSet.allOf(ConsistencyModel.class);
    violatedModels.forEach(models::remove);
    return ConsistencyModel.listStrongest(models);
  }

  public RunEvidence addEvidence(RunEvidence other) {
    return new RunEvidence(
        RunStatistics.mergeCounts(effectiveCounts, other.effectiveCounts),
        Stream.concat(violatedModels.stream(), other.violatedModels.stream())
            .distinct()
            .sorted()
            .toList(),
        RunStatistics.mergeCounts(faultCounts, other.faultCounts));
  }
}
