package isofarm.history.run;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the replies of one or more runs show about the target, apart from failures.
 *
 * @param effectiveCounts by verb, the operations of committed transactions that wrote, or that read
 *     data before their transaction's first write and thus saw another's commit
 * @param violatedModels the models, beyond the campaign's, that a sample of the steps violated
 */
public record RunEvidence(Map<Verb, Long> effectiveCounts, List<ConsistencyModel> violatedModels) {
  public static final RunEvidence NONE = new RunEvidence(Map.of(), List.of());

  RunEvidence addEvidence(RunEvidence other) {
    return new RunEvidence(
        RunStatistics.addVerbCounts(effectiveCounts, other.effectiveCounts),
        Stream.concat(violatedModels.stream(), other.violatedModels.stream())
            .distinct()
            .sorted()
            .toList());
  }
}
