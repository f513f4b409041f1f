package isofarm.checker.exact;

import isofarm.checker.inference.Inference;
import isofarm.checker.inference.KeyAccesses;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Checks the neighborhood of each read that the edges do not explain. */
public final class ExactCheck {
  /** The name, class and signature of every anomaly that this check finds. */
  public static final String NAME = "no-valid-order";

  /** Each proof costs a search for each of its accesses, and a run's first ones suffice. */
  private static final int ANOMALY_LIMIT = 32;

  private final History history;
  private final Inference inference;
  private final KeyAccesses keys;

  /** The reads that were near the center of a checked part. */
  private final BitSet coveredReads = new BitSet();

  private ExactCheck(History history, Inference inference) {
    this.history = history;
    this.inference = inference;
    keys = inference.getKeyAccesses();
  }

  /**
   * Returns anomalies of {@code model} that have none of {@code invalidTransactions} in their
   * neighborhood, and adds their transactions to that set.
   */
  public static List<Anomaly> findAnomalies(
      History history, Inference inference, ConsistencyModel model, BitSet invalidTransactions) {
    ExactCheck check = new ExactCheck(history, inference);
    List<Anomaly> anomalies = new ArrayList<>();
    BitSet reads = inference.getUndecidedReads();
    for (int read = reads.nextSetBit(0);
        read >= 0 && anomalies.size() < ANOMALY_LIMIT;
        read = reads.nextSetBit(read + 1)) {
      if (check.coveredReads.get(read)) {
        continue;
      }
      IntList neighborhood =
          Neighborhood.listTransactions(history, check.keys, reads, history.getTransaction(read));
      Part part = check.createPart(read, neighborhood);
      if (neighborhood.intStream().noneMatch(invalidTransactions::get) && part.violates(model)) {
        ConsistencyModel weakest = findWeakestViolatedModel(part, model);
        Part minimal = check.minimizePart(part, weakest);
        // The verifier tries every order, so it needs a small proof.
        if (minimal.getTransactions().size() <= Neighborhood.MAXIMUM_SIZE) {
          anomalies.add(check.describeAnomaly(minimal, weakest));
          minimal
              .getTransactions()
              .forEach((int transaction) -> invalidTransactions.set(transaction));
        }
      }
    }
    return anomalies;
  }

  /**
   * Returns {@code read}, and the accesses of {@code neighborhood} that are undecided or conflict.
   */
  private Part createPart(int read, IntList neighborhood) {
    Int2IntOpenHashMap writersOfKey = new Int2IntOpenHashMap();
    for (int index = 0; index < neighborhood.size(); index++) {
      int member = neighborhood.getInt(index);
      for (int access = history.getAccessStart(member);
          access < history.getAccessEnd(member);
          access++) {
        if (history.getVerb(access).isWrite()) {
          writersOfKey.mergeInt(
              history.getKey(access), 1 << index, (first, second) -> first | second);
        }
      }
    }
    Part part = new Part(history, new Contributors(history, keys), inference.getMixingRule());
    part.addAccess(read);
    for (int index = 0; index < neighborhood.size(); index++) {
      int member = neighborhood.getInt(index);
      boolean isCentral =
          neighborhood.size() < Neighborhood.MAXIMUM_SIZE || index < Neighborhood.MAXIMUM_SIZE / 2;
      for (int access = history.getAccessStart(member);
          access < history.getAccessEnd(member);
          access++) {
        if ((writersOfKey.get(history.getKey(access)) & ~(1 << index)) != 0
            || inference.getUndecidedReads().get(access)) {
          part.addAccess(access);
          // One part for each transaction bounds the cost of a scan with many undecided rows.
          if (index == 0 || (isCentral && part.containsAccess(access))) {
            coveredReads.set(access);
          }
        }
      }
    }
    return part;
  }

  /**
   * Removes keys, then each transaction's accesses to a key, and then its single reads and its
   * writes.
   */
  private Part minimizePart(Part part, ConsistencyModel model) {
    List<IntToLongFunction> groupings =
        List.of(
            history::getKey,
            this::identifyCell,
            access -> history.getVerb(access).isRead() ? ~access : identifyCell(access));
    Part minimal = part;
    for (IntToLongFunction grouping : groupings) {
      for (long group :
          Arrays.stream(minimal.sortAccesses()).mapToLong(grouping).distinct().toArray()) {
        Part smaller = minimal.removeAccesses(access -> grouping.applyAsLong(access) == group);
        minimal = smaller.violates(model) ? smaller : minimal;
      }
    }
    return minimal;
  }

  /** Returns a number for the transaction and the key of {@code access}. */
  private long identifyCell(int access) {
    return (long) history.getTransaction(access) << Integer.SIZE | history.getKey(access);
  }

  private static ConsistencyModel findWeakestViolatedModel(Part part, ConsistencyModel model) {
    return ConsistencyModel.ATTRIBUTION_ORDER.stream()
        .filter(other -> other == model || (model.implies(other) && part.violates(other)))
        .findFirst()
        .orElseThrow();
  }

  private Anomaly describeAnomaly(Part part, ConsistencyModel weakest) {
    List<Observation> observations =
        Arrays.stream(part.sortAccesses()).mapToObj(history::describeAccess).toList();
    return new Anomaly(NAME, NAME, NAME, weakest, new Proof(List.of(), observations));
  }
}
