package isofarm.search.workload;

import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The statements that one session executes in order: transactions or maintenance tasks.
 *
 * @param yielding whether the session should stop at the target's pause points
 */
public record Program(List<Statement> statements, boolean yielding) {
  /** Returns a new list of the distinct keys that the statements write. */
  List<Key> listWrittenKeys() {
    return listKeys(Verb::isWrite);
  }

  List<Key> listKeys(Predicate<Verb> filter) {
    return statements.stream()
        .filter(statement -> filter.test(statement.request().verb()))
        .map(Statement::key)
        .filter(Objects::nonNull)
        .distinct()
        .collect(Collectors.toCollection(ArrayList::new));
  }

  public boolean hasVerb(Predicate<Verb> filter) {
    for (Statement statement : statements) {
      if (filter.test(statement.request().verb())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the last BEGIN, or -1 if there is none. */
  public int findLastBegin() {
    return statements.stream()
        .map(statement -> statement.request().verb())
        .toList()
        .lastIndexOf(Verb.BEGIN);
  }

  double getEndRank() {
    return statements.get(statements.size() - 1).rank();
  }
}
