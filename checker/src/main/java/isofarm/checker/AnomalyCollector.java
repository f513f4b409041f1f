package isofarm.checker;

import isofarm.checker.graph.Dependency;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.Violation;
import isofarm.checker.inference.ViolationSink;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.proof.Signatures;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Deduplicates and counts violations, and builds proofs for a sample of each signature. */
final class AnomalyCollector implements ViolationSink {
  /** The sample is about this large at most, except that every signature has an instance. */
  private static final int SAMPLE_SIZE = 4096;

  private final History history;
  private final ConsistencyModel model;

  /** The transactions that made the read of a violation, or are on a short cycle. */
  private final BitSet invalidReaders = new BitSet();

  /** Keyed by name and edge types. Linking a record's hashCode takes longer than a small check. */
  private final Map<Map.Entry<String, List<EdgeType>>, Sample<List<Dependency>>> cycles =
      new HashMap<>();

  private final Map<Violation, IntArrayList> violations = new EnumMap<>(Violation.class);
  private final Map<Violation, Integer> accessCounts = new EnumMap<>(Violation.class);
  private final Map<String, Sample<Anomaly>> builtAnomalies = new TreeMap<>();
  private final CycleSet cycleSet;

  /** The transactions of the cycles that need no process or real-time edge. */
  private final BitSet provedTransactions = new BitSet();

  private final int signatureLimit;
  private final SortedMap<String, Integer> signatureCounts = new TreeMap<>();

  AnomalyCollector(History history, ConsistencyModel model, int signatureLimit) {
    this.history = history;
    this.model = model;

    cycleSet = new CycleSet(history);
    this.signatureLimit = signatureLimit;
  }

  @Override
  public void acceptViolation(Violation violation, int... accesses) {

    invalidReaders.set(history.getTransaction(accesses[accesses.length - 1]));
    IntArrayList instances = violations.computeIfAbsent(violation, unused -> new IntArrayList());
    instances.addElements(instances.size(), accesses);
    accessCounts.put(violation, accesses.length);
  }

  @Override
  public void acceptShortCycle(Dependency first, Dependency second) {

    invalidReaders.set(first.from());
    invalidReaders.set(second.from());
    acceptCycle(List.of(first, second));
  }

  BitSet getInvalidReaders() {
    return invalidReaders;
  }

  /** Adds an anomaly whose proof is already built. */
  void acceptAnomaly(Anomaly anomaly) {
    builtAnomalies
        .computeIfAbsent(anomaly.signature(), unused -> new Sample<>(signatureLimit))
        .offerInstance(anomaly);
  }

  void acceptCycle(List<Dependency> cycle) {
    cycleSet.addCycle(cycle);
  }

  private void sampleCycle(CycleClass cycleClass, List<Dependency> cycle) {
    List<EdgeType> types = new ArrayList<>(cycle.size());
    cycle.forEach(edge -> types.add(edge.type()));
    if (!types.contains(EdgeType.PROCESS) && !types.contains(EdgeType.REALTIME)) {
      cycle.forEach(edge -> provedTransactions.set(edge.from()));
    }
    int distance = -Signatures.findCanonicalRotation(types);
    List<Dependency> rotated = new ArrayList<>(cycle);
    Collections.rotate(rotated, distance);
    Collections.rotate(types, distance);
    cycles
        .computeIfAbsent(
            Map.entry(cycleClass.name(), types), unused -> new Sample<>(signatureLimit))
        .offerInstance(rotated);
  }

  /** Returns the sample: provable and short cycles first. */
  List<Anomaly> buildAnomalies(Inference inference, boolean keepsEveryClass) {
    cycleSet.forEachPrimaryCycle(keepsEveryClass, this::sampleCycle);
    int quota = Math.max(1, SAMPLE_SIZE / Math.max(1, cycles.size() + violations.size()));
    List<Anomaly> anomalies = new ArrayList<>();
    cycles.forEach(
        (shape, sample) -> {
          String signature = Signatures.formatSignature(shape.getKey(), shape.getValue());
          signatureCounts.put(signature, sample.getOfferCount());
          for (List<Dependency> cycle : sample.selectInstances(quota)) {
            CycleClass cycleClass = CycleClass.classifyCycle(history, cycle);
            anomalies.add(
                new Anomaly(
                    cycleClass.name(),
                    cycleClass.adyaClass(),
                    signature,
                    chooseComparableModel(cycleClass.weakestViolatedModel()),
                    new Proof(describeCycle(cycle, inference), List.of())));
          }
        });
    violations.forEach(
        (type, accesses) -> addViolations(type, accesses, quota, keepsEveryClass, anomalies));
    builtAnomalies.forEach(
        (signature, sample) -> {
          signatureCounts.merge(signature, sample.getOfferCount(), Integer::sum);
          anomalies.addAll(sample.selectInstances(quota));
        });
    anomalies.replaceAll(this::attributePhantom);
    anomalies.sort(
        Comparator.comparing((Anomaly anomaly) -> !anomaly.isConfirmable())
            .thenComparing(anomaly -> anomaly.proof().derivations().size())
            .thenComparing(anomaly -> anomaly.proof().cycle().size())
            .thenComparing(Anomaly::signature));
    // Several samples can share a signature.
    Map<String, Integer> proofCounts = new HashMap<>();
    anomalies.removeIf(
        anomaly -> proofCounts.merge(anomaly.signature(), 1, Integer::sum) > signatureLimit);
    return anomalies;
  }

  /** Repeatable read allows a cycle through an absent row that a transaction at that level read. */
  private Anomaly attributePhantom(Anomaly anomaly) {
    boolean isAllowed =
        anomaly.weakestViolatedModel() == ConsistencyModel.REPEATABLE_READ
            && history.hasRepeatableReadTransaction()
            && anomaly.proof().listEdges().stream()
                .anyMatch(
                    edge ->
                        edge.type().isAntiDependency()
                            && edge.evidence().get(0).value() == null
                            && history.isAtRepeatableRead(history.findTransaction(edge.from())));
    return isAllowed
        ? new Anomaly(
            anomaly.anomaly(),
            anomaly.adyaClass(),
            anomaly.signature(),
            ConsistencyModel.SERIALIZABLE,
            anomaly.proof())
        : anomaly;
  }

  /** Returns the counts. Valid after {@link #buildAnomalies}. */
  SortedMap<String, Integer> getSignatureCounts() {
    return signatureCounts;
  }

  private void addViolations(
      Violation violation,
      IntArrayList instances,
      int quota,
      boolean keepsEveryClass,
      List<Anomaly> anomalies) {
    int width = accessCounts.getOrDefault(violation, 1);
    Sample<int[]> sample = new Sample<>(signatureLimit);
    for (int start = 0; start < instances.size(); start += width) {
      int[] accesses = Arrays.copyOfRange(instances.elements(), start, start + width);
      if (keepsEveryClass || !isSubsumedByCycle(violation, accesses)) {
        sample.offerInstance(accesses);
      }
    }
    String name = violation.getName();
    if (sample.getOfferCount() > 0) {
      signatureCounts.merge(name, sample.getOfferCount(), Integer::sum);
    }
    for (int[] accesses : sample.selectInstances(quota)) {
      anomalies.add(
          new Anomaly(
              name,
              violation.getAdyaClass(),
              name,
              chooseComparableModel(violation.getWeakestViolatedModel()),
              new Proof(List.of(), describeAccesses(accesses))));
    }
  }

  /** Snapshot isolation is not weaker than repeatable read or read atomic, whose checks omit it. */
  private ConsistencyModel chooseComparableModel(ConsistencyModel weakest) {
    return model.implies(weakest) ? weakest : model;
  }

  private boolean isSubsumedByCycle(Violation violation, int[] accesses) {
    return switch (violation) {
      case CHANGED_REREAD, CHANGED_RESCAN, INCOMPATIBLE_ORDER, LOST_APPEND ->
          provedTransactions.get(history.getTransaction(accesses[0]));
      default -> false;
    };
  }

  private List<Edge> describeCycle(List<Dependency> cycle, Inference inference) {
    boolean citesConflicts = CycleClass.dependsOnWriteConflicts(history, cycle);
    return cycle.stream().map(edge -> inference.describeEdge(edge, citesConflicts, null)).toList();
  }

  private List<Observation> describeAccesses(int[] accesses) {
    return Arrays.stream(accesses).mapToObj(history::describeAccess).toList();
  }
}
