package isofarm.api.work;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The reply to an {@link Exchange}.
 *
 * @param statuses one for each report, in their order
 * @param grants one for each slot that gets a task
 */
public record ExchangeReply(List<ResultStatus> statuses, List<Grant> grants) {
  /**
   * The task that answers the request {@code requestId}.
   *
   * @param qualifiedIds by id, the qualified ids of the definitions that the task can need
   */
  public record Grant(String requestId, Task task, Map<String, String> qualifiedIds) {}

  public Optional<Grant> findGrant(String requestId) {
    return grants.stream().filter(grant -> grant.requestId.equals(requestId)).findFirst();
  }
}
