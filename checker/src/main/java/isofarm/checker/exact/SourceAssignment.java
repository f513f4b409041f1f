package isofarm.checker.exact;

import static isofarm.checker.graph.PrecedenceSolver.createArc;

import isofarm.checker.exact.KeyOrder.State;
import isofarm.checker.exact.KeyOrder.Version;
import isofarm.checker.graph.PrecedenceSolver;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns an earlier version to each read of one transaction that has no snapshot, by backtracking
 * with conflict-directed backjumping. A failure adds arcs to a clause, as in {@link KeyOrder}.
 */
final class SourceAssignment {
  /**
   * A read of any earlier version.
   *
   * @param onlySource the only version with which {@code state} may end, or null
   * @param lastWitness the last operation whose observed writers this read must not miss
   */
  record StaleRead(
      KeyOrder key, State state, @Nullable Version onlySource, int operation, int lastWitness) {
    /** Sets {@code onlySource}. The key must have all its versions. */
    StaleRead identifySource() {
      List<Version> sources =
          state.mayBeAbsent() || state.isAnyRow() ? List.of() : key.listSources(state);
      return sources.size() == 1
          ? new StaleRead(key, state, sources.get(0), operation, lastWitness)
          : this;
    }
  }

  /** The version that a read is assigned, and the earlier reads that excluded other versions. */
  private static final class Choice {
    final StaleRead read;
    final List<Version> observed = new ArrayList<>(1);
    final BitSet conflicts = new BitSet();

    /** Null for the initial state. */
    @Nullable Version source;

    boolean isStarted;

    Choice(StaleRead read) {
      this.read = read;
    }
  }

  private final PrecedenceSolver solver;
  private final IntFunction<Map<KeyOrder, Version>> getAtomicWrites;
  private final int event;
  private final LongCollection clause;
  private final List<Choice> choices = new ArrayList<>();

  /** {@code getAtomicWrites} gives the versions of a transaction that become visible together. */
  SourceAssignment(
      PrecedenceSolver solver,
      IntFunction<Map<KeyOrder, Version>> getAtomicWrites,
      int event,
      LongCollection clause) {
    this.solver = solver;
    this.getAtomicWrites = getAtomicWrites;
    this.event = event;
    this.clause = clause;
  }

  boolean assignSources(List<StaleRead> reads) {
    while (choices.size() < reads.size()) {
      Choice choice = new Choice(reads.get(choices.size()));
      while (!selectSource(choice)) {
        int index = choice.conflicts.length() - 1;
        if (index < 0 || solver.isExhausted()) {
          return false;
        }
        choices.get(index).conflicts.or(choice.conflicts.get(0, index));
        choice = choices.get(index);
        choices.subList(index, choices.size()).clear();
      }
      choices.add(choice);
    }
    return true;
  }

  /** Selects the latest untried source that agrees with the earlier choices. */
  private boolean selectSource(Choice choice) {
    while (advanceSource(choice)) {
      choice.observed.clear();
      if (explainsRead(choice) && agreesWithChoices(choice)) {
        return true;
      }
    }
    for (Version source : choice.read.key.listSources(choice.read.state)) {
      if (!solver.precedes(source.commit, event)) {
        clause.add(createArc(source.commit, event));
      }
    }
    return false;
  }

  private boolean advanceSource(Choice choice) {
    StaleRead read = choice.read;
    if (!choice.isStarted) {
      choice.isStarted = true;
      choice.source = read.onlySource != null ? read.onlySource : read.key.findLatestVersion(event);
      return true;
    } else if (choice.source == null || read.onlySource != null) {
      return false;
    }
    choice.source = read.key.getPreviousVersion(choice.source);
    return true;
  }

  private boolean explainsRead(Choice choice) {
    State state = choice.read.state;
    Version source = choice.source;
    if (source == null) {
      return state.mayBeAbsent();
    } else if (!state.mayEndWith(source) || !solver.precedes(source.commit, event)) {
      return false;
    } else if (!source.key.hasEffect(source)) {
      source.key.addInvertedEffect(source, clause);
      return false;
    }
    return source.key.leavesState(source, state, choice.observed, clause);
  }

  private boolean agreesWithChoices(Choice choice) {
    for (int index = 0; index < choices.size(); index++) {
      if (missesWrite(choice, choices.get(index)) || missesWrite(choices.get(index), choice)) {
        choice.conflicts.set(index);
        return false;
      }
    }
    return true;
  }

  private boolean missesWrite(Choice choice, Choice witness) {
    solver.addSteps(witness.observed.size());
    if (witness.read.operation > choice.read.lastWitness) {
      return false;
    }
    for (Version observed : witness.observed) {
      Version write = getAtomicWrites.apply(observed.transaction).get(choice.read.key);
      if (write == null
          || !write.key.hasEffect(write)
          || (choice.source != null && !solver.precedes(choice.source.commit, write.commit))) {
        continue;
      }
      if (choice.source != null) {
        clause.add(createArc(write.commit, choice.source.commit));
      }
      write.key.addInvertedEffect(write, clause);
      return true;
    }
    return false;
  }
}
