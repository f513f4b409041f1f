package isofarm.shrinker.schedule;

import static java.util.Objects.requireNonNull;

import isofarm.history.proof.Proof;
import isofarm.history.step.Action;
import isofarm.history.step.Outcome;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Parses a recording into units. Reduction sees steps only through this tree. */
public final class UnitTree {
  private final Schedule schedule;
  private final Transactions transactions;
  private final BitSet citedIndexes = new BitSet();

  public UnitTree(Recording recording) {
    schedule = recording.schedule();
    transactions = Transactions.splitSteps(schedule.getSteps());
    Proof proof = recording.failure().proof();
    proof.listTransactions().forEach(id -> citedIndexes.set(id.intValue()));
    proof
        .listEvidence()
        .forEach(each -> citedIndexes.set(transactions.getStatement(each).stepIndex()));
  }

  /** Returns the transactions, background steps and faults, each kind in release order. */
  public static List<Unit> listRoots(Recording recording) {
    UnitTree tree = new UnitTree(recording);
    return Stream.concat(
            tree.listOtherUnits().stream(),
            tree.transactions.listTransactions().stream().map(tree::createTransactionUnit))
        .toList();
  }

  /** Returns the roots, and then their children. */
  public static List<Unit> listUnits(Recording recording) {
    List<Unit> roots = listRoots(recording);
    return Stream.concat(roots.stream(), roots.stream().flatMap(root -> root.children().stream()))
        .toList();
  }

  /**
   * Merges the overlapping faults among {@code roots}. A fault without a recovery lasts until the
   * end.
   */
  public static List<Unit> listOutages(Schedule schedule, List<Unit> roots) {
    List<Unit> outages = new ArrayList<>();
    int endIndex = -1;
    for (Unit root : roots) {
      if (schedule.getStep(root.getFirstIndex()).action().startsFault()) {
        if (root.getFirstIndex() > endIndex) {
          outages.add(new Unit(Unit.Kind.FAULT, new IntArrayList(), false, true, false, List.of()));
        }
        IntList indexes = outages.get(outages.size() - 1).stepIndexes();
        indexes.addAll(root.stepIndexes());
        indexes.sort(null);
        endIndex =
            Math.max(
                endIndex,
                root.stepIndexes().size() == 1 ? schedule.countSteps() : root.getLastIndex());
      }
    }
    return outages;
  }

  private Unit createTransactionUnit(Transaction transaction) {
    int length = transaction.stepIndexes().size();
    boolean isRepeated = isRepeatedAt(transaction, -length) && isRepeatedAt(transaction, length);
    Map<Integer, IntList> statementSteps = new HashMap<>();
    for (int index : transaction.stepIndexes()) {
      statementSteps
          .computeIfAbsent(transactions.getStatementStart(index), unused -> new IntArrayList(1))
          .add(index);
    }
    List<Unit> operations = new ArrayList<>();
    for (Statement operation : transaction.operations()) {
      operations.add(
          new Unit(
              Unit.Kind.OPERATION,
              requireNonNull(statementSteps.get(operation.stepIndex())),
              citedIndexes.get(operation.stepIndex()),
              operation.request().verb().isWrite(),
              isRepeated,
              List.of()));
    }
    return new Unit(
        Unit.Kind.TRANSACTION,
        transaction.stepIndexes(),
        citedIndexes.get(transaction.id()),
        transaction.outcome() != Outcome.ABORTED
            && operations.stream().anyMatch(Unit::changesState),
        isRepeated,
        operations);
  }

  /** Returns whether the steps at {@code offset} from those of {@code transaction} equal them. */
  private boolean isRepeatedAt(Transaction transaction, int offset) {
    for (int index : transaction.stepIndexes()) {
      if (index + offset < 0 || index + offset >= schedule.countSteps()) {
        return false;
      }
      Step step = schedule.getStep(index);
      Step other = schedule.getStep(index + offset);
      if (step.session() != other.session() || !step.action().equals(other.action())) {
        return false;
      }
    }
    return true;
  }

  public Transactions getTransactions() {
    return transactions;
  }

  /** Returns the background steps and faults. */
  public List<Unit> listOtherUnits() {
    List<Unit> units = new ArrayList<>();
    Map<String, Unit> latestBySubject = new HashMap<>();
    BitSet recoveryWaits = schedule.findRecoveryWaits();
    for (int index = 0; index < schedule.countSteps(); index++) {
      Step step = schedule.getStep(index);
      if (transactions.findTransactionOfStep(index) != null
          || Schedule.isSetUp(step)
          || recoveryWaits.get(index)
          || step.action() instanceof Action.Repeat) {
        continue;
      }
      Unit unit = continuesUnit(step) ? latestBySubject.get(formatSubject(step)) : null;
      if (unit == null) {
        boolean isBackground =
            step.isRequest()
                || step.action() instanceof Action.AwaitRecovery
                || step.action() instanceof Action.Sleep
                || step.action() instanceof Action.Quiesce
                || step.action() instanceof Action.Clear
                || step.action() instanceof Action.Batch
                || step.action() instanceof Action.AwaitReplies
                || step.action() instanceof Action.ProbeLeader;
        unit =
            new Unit(
                isBackground
                    ? Unit.Kind.BACKGROUND
                    : step.action() instanceof Action.Preempt
                            || step.action() instanceof Action.ResumeThread
                        ? Unit.Kind.PREEMPTION
                        : Unit.Kind.FAULT,
                new IntArrayList(),
                /* isCited= */ false,
                /* changesState= */ true,
                /* isRepeated= */ false,
                List.of());
        units.add(unit);
        latestBySubject.put(formatSubject(step), unit);
      }
      unit.stepIndexes().add(index);
    }
    return units;
  }

  /** Returns whether {@code step} resumes or repairs what an earlier step of its subject began. */
  private static boolean continuesUnit(Step step) {
    Action action = step.action();
    return step.hasVerb(Verb.RESUME)
        || (!action.formatSubject().isEmpty()
            && !action.startsFault()
            && !(action instanceof Action.Preempt));
  }

  private static String formatSubject(Step step) {
    String subject = step.action().formatSubject();
    return subject.isEmpty() ? "session " + step.session() : subject;
  }
}
