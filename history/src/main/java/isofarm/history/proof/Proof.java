package isofarm.history.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The evidence for one anomaly.
 *
 * @param cycle the edges in order; empty for a violation with no cycle
 * @param observations the operations that show a violation with no cycle
 * @param derivations the version orders that edges cite
 * @param abortCases the proofs for the other outcomes of the unknown transactions that the rest of
 *     this proof assumes to have committed
 */
public record Proof(
    List<Edge> cycle,
    List<Observation> observations,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Derivation> derivations,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<AbortCase> abortCases) {
  public Proof(List<Edge> cycle, List<Observation> observations, List<Derivation> derivations) {
    this(cycle, observations, derivations, List.of());
  }

  public Proof(List<Edge> cycle, List<Observation> observations) {
    this(cycle, observations, List.of());
  }

  public Proof withAbortCases(List<AbortCase> cases) {
    return new Proof(cycle, observations, derivations, cases);
  }

  /** Returns the edges of the cycle, and then those of the derivations. */
  public List<Edge> listEdges() {
    List<Edge> edges = new ArrayList<>(cycle);
    derivations.forEach(derivation -> edges.addAll(derivation.path()));
    return edges;
  }

  /** Returns every cited operation. */
  public List<Observation> listEvidence() {
    List<Observation> evidence = new ArrayList<>(observations);
    listEdges().forEach(edge -> evidence.addAll(edge.evidence()));
    derivations.forEach(derivation -> evidence.addAll(derivation.listEvidence()));
    return evidence;
  }

  /** Returns the cycle's transactions, or all cited ones if there is no cycle, ascending. */
  public List<Long> listCoreTransactions() {
    return cycle.isEmpty() ? listTransactions() : cycle.stream().map(Edge::from).sorted().toList();
  }

  /** Returns the transactions of the cycle and the derivations, and their witnesses, ascending. */
  public List<Long> listTransactions() {
    return Stream.concat(
            listEdges().stream().map(Edge::from),
            listEvidence().stream().map(Observation::transaction))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns this proof with each transaction identifier and each cited operation replaced. */
  public Proof mapReferences(
      LongUnaryOperator idMapper, UnaryOperator<Observation> observationMapper) {
    UnaryOperator<Edge> edgeMapper =
        edge ->
            new Edge(
                idMapper.applyAsLong(edge.from()),
                idMapper.applyAsLong(edge.to()),
                edge.type(),
                edge.key(),
                edge.evidence().stream().map(observationMapper).toList(),
                edge.derivation());
    UnaryOperator<Derivation> derivationMapper =
        derivation ->
            new Derivation(
                observationMapper.apply(derivation.earlier()),
                observationMapper.apply(derivation.later()),
                derivation.read() == null ? null : observationMapper.apply(derivation.read()),
                derivation.path().stream().map(edgeMapper).toList());
    return new Proof(
        cycle.stream().map(edgeMapper).toList(),
        observations.stream().map(observationMapper).toList(),
        derivations.stream().map(derivationMapper).toList(),
        abortCases.stream()
            .map(
                each ->
                    new AbortCase(
                        idMapper.applyAsLong(each.transaction()),
                        each.anomaly()
                            .withProof(
                                each.anomaly().proof().mapReferences(idMapper, observationMapper))))
            .toList());
  }
}
