package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Generates the serial transactions that load, overwrite or delete many rows. */
public final class BulkPrograms {
  /** As many as a star needs, so that a later round can run on the loaded rows of one group. */
  public static final int ROWS_PER_GROUP = 4;

  /** Makes BEGIN and COMMIT negligible, and stays within any limit on a transaction's size. */
  public static final int BATCH_SIZE = 64;

  /** Deleting all rows empties the target's pages, and deleting most makes it merge them. */
  private static final List<Integer> DELETED_PERCENTS = List.of(100, 100, 90, 60);

  private BulkPrograms() {}

  /** Returns transactions of {@code batchSize} inserts that fill the new {@code groups}. */
  public static List<Program> createLoad(RoundContext round, List<KeyGroup> groups, int batchSize) {
    return createBatches(
        round, listRows(round, groups), batchSize, key -> round.createValueWrite(key, false));
  }

  private static List<Key> listRows(RoundContext round, List<KeyGroup> groups) {
    List<Key> keys = new ArrayList<>();
    groups.forEach(group -> keys.addAll(group.selectKeys(ROWS_PER_GROUP, round.settings)));
    return keys;
  }

  /**
   * Returns a load that is often rolled back or at a weaker level. It then splits pages without a
   * conflict that would abort their readers for a valid reason.
   */
  public static List<Program> createUntrackedLoad(RoundContext round, List<KeyGroup> groups) {
    List<Program> programs = createLoad(round, groups, BATCH_SIZE);
    int choice = round.random.drawIndex(3);
    for (Program program : programs) {
      List<Statement> statements = program.statements();
      if (choice == 0) {
        statements.set(statements.size() - 1, new Statement(Request.ROLLBACK));
      } else if (choice == 1) {
        statements.set(0, new Statement(round.workload.getModes().getWeakestBegin()));
      }
    }
    return programs;
  }

  /**
   * Returns one transaction for each row of the new {@code groups}. All read it, or all insert it.
   */
  public static List<Program> createSingleAccesses(RoundContext round, List<KeyGroup> groups) {
    return round.random.drawChance(50)
        ? createLoad(round, groups, 1)
        : createBatches(
            round, listRows(round, groups), 1, key -> new Request(Verb.GET, key.name, ""));
  }

  /** Returns a program for each maintenance task. */
  public static List<Program> createFullMaintenance(RoundContext round) {
    return round.workload.getTarget().tasks().stream()
        .filter(task -> round.workload.hasFeature(Feature.MAINTAIN))
        .map(
            task ->
                new Program(List.of(new Statement(new Request(Verb.MAINTAIN, task, ""))), false))
        .toList();
  }

  /** Returns transactions that delete most or all rows of {@code groups}, if the target can. */
  public static List<Program> createPartialDeletion(RoundContext round, List<KeyGroup> groups) {
    return round.workload.hasFeature(Feature.DELETE)
        ? createDeletion(round, groups, round.random.drawElement(DELETED_PERCENTS))
        : List.of();
  }

  /** Returns transactions that delete {@code percent} of the written keys of {@code groups}. */
  public static List<Program> createDeletion(
      RoundContext round, List<KeyGroup> groups, int percent) {
    List<Key> keys = new ArrayList<>();
    groups.forEach(group -> keys.addAll(group.listWrittenKeys()));
    keys.removeIf(key -> !round.random.drawChance(percent));
    return createBatches(round, keys, BATCH_SIZE, round::createDelete);
  }

  /** Returns {@code count} updates of the key on which most of the round's conflicts are. */
  public static List<Program> createVersions(RoundContext round, int count) {
    return Stream.generate(() -> AuxiliaryPrograms.createUpdate(round, round.keys.get(0)))
        .limit(count)
        .toList();
  }

  /** Scattered, ascending and descending keys split and merge a tree's pages in different ways. */
  private static List<Program> createBatches(
      RoundContext round, List<Key> keys, int batchSize, Function<Key, Request> createRequest) {
    Comparator<Key> ascending = Comparator.comparing(key -> key.name);
    if (round.random.drawChance(50)) {
      keys.sort(round.random.drawChance(50) ? ascending : ascending.reversed());
    }
    List<Program> programs = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += batchSize) {
      TransactionBuilder transaction = new TransactionBuilder(round);
      for (Key key : keys.subList(start, Math.min(keys.size(), start + batchSize))) {
        transaction.addRequest(createRequest.apply(key));
      }
      programs.add(transaction.buildAuxiliaryProgram());
    }
    return programs;
  }
}
