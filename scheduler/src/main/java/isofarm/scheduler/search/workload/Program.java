package isofarm.scheduler.search.workload;

import java.util.List;

/**
 * The statements that one session executes in order: transactions or maintenance tasks.
 *
 * @param yielding whether the session should stop at the target's pause points
 */
public record Program(List<Statement> statements, boolean yielding) {
  double getEndRank() {
    return statements.get(statements.size() - 1).rank();
  }
}
