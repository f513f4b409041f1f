package isofarm.checker.render;

import isofarm.checker.exact.ExactCheck;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.Failure;
import isofarm.history.proof.Observation;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongFunction;

/** Explains a proof in sentences that cite the observed values. */
public final class ProofText {
  private static final int MAXIMUM_VALUE_LENGTH = 64;

  private final LongFunction<String> names;

  private ProofText(LongFunction<String> names) {
    this.names = names;
  }

  /**
   * Returns one plain-text sentence per edge, cited operation and derivation, and the conclusion.
   */
  public static List<String> describeProof(Failure failure, LongFunction<String> transactionNames) {
    if (!(failure instanceof Anomaly anomaly)) {
      return List.of("The target failed: " + ((TargetFailure) failure).cause() + ".");
    }
    return describeProof(anomaly, transactionNames, anomaly.weakestViolatedModel().toString());
  }

  /**
   * Like {@link #describeProof(Failure, LongFunction)}, with another name for the weakest model.
   */
  public static List<String> describeProof(
      Anomaly anomaly, LongFunction<String> transactionNames, String modelName) {
    List<AbortCase> cases = anomaly.proof().abortCases();
    if (cases.isEmpty()) {
      return describeEvidence(anomaly, transactionNames, modelName);
    }
    String name = transactionNames.apply(cases.get(0).transaction());
    Anomaly committed =
        anomaly.withProof(anomaly.proof().withAbortCases(cases.subList(1, cases.size())));
    List<String> sentences = new ArrayList<>();
    sentences.add("The outcome of " + name + " is unknown. If it did not commit:");
    describeProof(cases.get(0).anomaly(), transactionNames)
        .forEach(sentence -> sentences.add("  " + sentence));
    sentences.add("If " + name + " committed:");
    describeProof(committed, transactionNames, modelName)
        .forEach(sentence -> sentences.add("  " + sentence));
    sentences.add("So the history is invalid with either outcome of " + name + ".");
    return sentences;
  }

  private static List<String> describeEvidence(
      Anomaly anomaly, LongFunction<String> transactionNames, String modelName) {
    ProofText text = new ProofText(transactionNames);
    List<String> sentences = new ArrayList<>();
    for (Edge edge : anomaly.proof().cycle()) {
      sentences.add(describeEdge(edge, transactionNames));
    }
    if (anomaly.anomaly().equals(ExactCheck.NAME)) {
      sentences.addAll(text.describeTransactions(anomaly.proof().observations()));
    } else {
      anomaly
          .proof()
          .observations()
          .forEach(observation -> sentences.add(text.describeObservation(observation) + "."));
    }
    List<Derivation> derivations = anomaly.proof().derivations();
    for (int index = 0; index < derivations.size(); index++) {
      sentences.add(text.describeDerivation(index, derivations.get(index)));
      for (Edge edge : derivations.get(index).path()) {
        sentences.add("For " + nameOrder(index) + ", " + describeEdge(edge, transactionNames));
      }
    }
    sentences.add(text.describeConclusion(anomaly, modelName));
    return sentences;
  }

  /** Returns the sentence that justifies {@code edge}. */
  public static String describeEdge(Edge edge, LongFunction<String> transactionNames) {
    return String.format(
        "%s precedes %s (%s): %s.",
        transactionNames.apply(edge.from()),
        transactionNames.apply(edge.to()),
        formatType(edge),
        new ProofText(transactionNames).describeCause(edge));
  }

  static String formatType(Edge edge) {
    return edge.type().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String nameOrder(int derivation) {
    return "version order " + (derivation + 1);
  }

  private String describeDerivation(int index, Derivation derivation) {
    Observation read = derivation.read();
    return String.format(
        "In %s, %s before %s, because %s precedes %s.",
        nameOrder(index),
        describeObservation(derivation.earlier()),
        describeObservation(derivation.later()),
        names.apply(derivation.earlier().transaction()),
        read == null
            ? names.apply(derivation.later().transaction())
            : names.apply(read.transaction()) + ", which " + describeAction(read));
  }

  private String describeCause(Edge edge) {
    String from = names.apply(edge.from());
    String to = names.apply(edge.to());
    List<String> cited = edge.evidence().stream().map(this::describeObservation).toList();
    return switch (edge.type()) {
      case PROCESS -> from + " ran before " + to + " in the same session";
      case REALTIME -> "the commit of " + from + " was acknowledged before " + to + " began";
      case WR -> cited.get(0) + ", and " + cited.get(1);
      case WW ->
          edge.derivation() != null
              ? cited.get(0) + " before " + cited.get(1) + ", by " + nameOrder(edge.derivation())
              : String.format(
                  "%s, %s, and %s, which has %s with no %s before it",
                  cited.get(0),
                  cited.get(1),
                  cited.get(2),
                  formatValue(edge.evidence().get(0)),
                  formatValue(edge.evidence().get(1)));
      case RW, PREDICATE_RW -> describeAntiDependency(edge, cited);
    };
  }

  private String describeAntiDependency(Edge edge, List<String> cited) {
    String cause =
        edge.evidence().get(1).verb().isWrite()
            ? cited.get(0) + ", and so did not see that " + cited.get(1)
            : cited.get(0)
                + ", and "
                + names.apply(edge.to())
                + " read the same value and then "
                + describeAction(edge.evidence().get(2));
    if (edge.derivation() != null) {
      cause += ", which is later by " + nameOrder(edge.derivation());
    }
    return edge.citesWriteConflict()
        ? cause + "; " + cited.get(cited.size() - 1) + ", so the edge is also a write conflict"
        : cause;
  }

  /** Returns one sentence for each transaction of {@code observations}. */
  private List<String> describeTransactions(List<Observation> observations) {
    Map<Long, String> actions = new LinkedHashMap<>();
    for (Observation observation : observations) {
      actions.merge(
          observation.transaction(),
          describeAction(observation),
          (first, second) -> first + ", " + second);
    }
    return actions.entrySet().stream()
        .map(entry -> names.apply(entry.getKey()) + " " + entry.getValue() + ", and committed.")
        .toList();
  }

  private String describeObservation(Observation observation) {
    return names.apply(observation.transaction()) + " " + describeAction(observation);
  }

  /** Returns what the operation did, such as {@code read x = "1,2,"}. */
  static String describeAction(Observation observation) {
    String key = escapeText(observation.key());
    String value = formatValue(observation);
    if (observation.verb() == Verb.SCAN && observation.value() == null) {
      return "scanned a range without " + key;
    }
    return switch (observation.verb()) {
      case PUT -> "wrote " + key + " = " + value;
      case APPEND -> "appended " + value + " to " + key;
      case DELETE -> "deleted " + key;
      case PUTIF -> "did not find " + key + " = " + value + " in a PUTIF";
      case SCAN -> "scanned " + key + " = " + value;
      default -> "read " + key + " = " + value;
    };
  }

  private static String formatValue(Observation observation) {
    return observation.value() == null ? "nil" : '"' + escapeText(observation.value()) + '"';
  }

  private String describeConclusion(Anomaly anomaly, String modelName) {
    boolean isNamedByClass = anomaly.anomaly().equals(anomaly.adyaClass());
    String verdict =
        anomaly.anomaly()
            + (isNamedByClass ? "" : " (" + anomaly.adyaClass() + ")")
            + ", which "
            + modelName
            + " and every stronger model forbid.";
    List<Edge> cycle = anomaly.proof().cycle();
    if (!cycle.isEmpty()) {
      return "So " + names.apply(cycle.get(0).from()) + " precedes itself: " + verdict;
    }
    String first = names.apply(anomaly.proof().observations().get(0).transaction());
    String reason =
        switch (anomaly.anomaly()) {
          case "aborted-read" -> first + " did not commit, yet its write was read";
          case "intermediate-read" -> "The read shows a state that " + first + " never committed";
          case "dirty-update" -> first + " did not commit, yet a committed append follows its own";
          case "internal" ->
              anomaly.proof().observations().get(1).verb() == Verb.DELETE
                  ? "The second delete counted a row that " + first + " had already deleted"
                  : "The read does not reflect the earlier writes of " + first;
          case "read-after-delete" -> first + " read a value after it deleted the key";
          case "read-after-put" ->
              first + " did not read the value of its own put, which affected no row";
          case "append-after-delete" ->
              "The append extended a value that " + first + " had deleted";
          case "append-after-read" ->
              "The append did not extend the value that " + first + " had read";
          case "changed-reread" -> "The two reads of " + first + " returned different versions";
          case "future-read" -> first + " read a value before it wrote that value";
          case "duplicate-elements" -> "The list repeats an element";
          case "garbage-read" ->
              "The result has a value that no transaction writes to this key, or only with a PUTIF that did not match or a write that ROLLBACKTO undid";
          case "reordered-appends" ->
              "The list does not have the appends of " + first + " in order";
          case "lost-append" ->
              "The list lacks the acknowledged append of "
                  + first
                  + ", yet has a later append of the same session";
          case "lost-commit" ->
              "The commit of "
                  + first
                  + " was acknowledged and not superseded, yet its write is still missing after a later commit and a quiet period, by whose end every write is assumed to be visible";
          case "partial-commit" ->
              "One transaction saw a write of "
                  + first
                  + " and missed another, whether or not "
                  + first
                  + " committed";
          case "vanished-write" ->
              "A write of "
                  + first
                  + " was read, and a later transaction missed one, whether or not "
                  + first
                  + " committed";
          case "duplicate-row" -> "One scan returned the key twice";
          case ExactCheck.NAME ->
              "No other write can have produced these reads, and no valid order of these transactions does";
          case "unordered-scan" ->
              anomaly
                          .proof()
                          .observations()
                          .get(0)
                          .key()
                          .compareTo(anomaly.proof().observations().get(1).key())
                      > 0
                  ? "One scan returned these keys in descending order"
                  : "One reverse scan returned these keys in ascending order";
          case "row-beyond-limit" -> "The scan had reached its limit before this row";
          case "row-out-of-range" -> "The key is outside the range of the scan";
          default -> "No order of the appends gives both values";
        };
    return reason + ": " + verdict;
  }

  /** Escapes control characters and abbreviates the middle of a long text. */
  static String escapeText(String text) {
    String shortText =
        text.length() <= MAXIMUM_VALUE_LENGTH
            ? text
            : text.substring(0, MAXIMUM_VALUE_LENGTH / 4)
                + "..."
                + text.substring(text.length() - MAXIMUM_VALUE_LENGTH * 3 / 4);
    return escapeBytes(shortText);
  }

  /** Returns {@code text} in printable ASCII. */
  public static String escapeBytes(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= ' ' && character <= '~') {
        escaped.append(character);
      } else {
        escaped.append(String.format(character <= 0xff ? "\\x%02x" : "\\u%04x", (int) character));
      }
    }
    return escaped.toString();
  }
}
