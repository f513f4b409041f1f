package isofarm.search.workload;

import isofarm.history.step.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Replicates the member of a cycle that ends last, which is the one that the target must stop. Each
 * replica closes the cycle through a key of its own, and the other members access all these keys.
 * One round thus tests many decisions, and every position in a large read set or write set.
 */
final class FanOut {
  private FanOut() {}

  /** Adds one replica to the ranked {@code members} for each of {@code replicaKeys}. */
  static void addReplicas(RoundContext round, List<Program> members, List<Key> replicaKeys) {
    if (replicaKeys.isEmpty()) {
      return;
    }
    Program original = Collections.max(members, Comparator.comparingDouble(Program::getEndRank));
    Key originalKey = chooseKey(round, original);
    for (Program member : members) {
      if (!member.equals(original)) {
        widenAccesses(round, member.statements(), originalKey, replicaKeys);
      }
    }
    for (Key replicaKey : replicaKeys) {
      List<Statement> statements = new ArrayList<>();
      for (Statement statement : original.statements()) {
        Key key = statement.key() == originalKey ? replicaKey : statement.key();
        statements.add(key == null ? statement : repeatAccess(round, statement, key));
      }
      members.add(new Program(statements, original.yielding()));
    }
  }

  /** Prefers a written key, on which replicas would otherwise conflict with each other. */
  private static Key chooseKey(RoundContext round, Program program) {
    List<Key> keys = program.listWrittenKeys();
    keys.retainAll(round.keys);
    if (keys.isEmpty() || round.random.drawChance(30)) {
      keys =
          program.statements().stream()
              .map(Statement::key)
              .filter(Objects::nonNull)
              .filter(round.keys::contains)
              .toList();
    }
    return round.random.drawElement(keys);
  }

  private static void widenAccesses(
      RoundContext round, List<Statement> statements, Key originalKey, List<Key> replicaKeys) {
    for (int index = statements.size() - 1; index >= 0; index--) {
      Statement statement = statements.get(index);
      if (statement.key() == originalKey) {
        statements.addAll(
            index + 1,
            replicaKeys.stream()
                .filter(key -> !statement.request().coversKey(key.name))
                .map(key -> repeatAccess(round, statement, key))
                .toList());
      }
    }
  }

  private static Statement repeatAccess(RoundContext round, Statement statement, Key key) {
    Request request =
        statement.request().verb().isWrite() ? round.createWrite(key) : round.createRead(key);
    return new Statement(request, key, statement.rank(), 0);
  }
}
