package isofarm.cli.command;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.checker.CheckResult;
import isofarm.checker.render.ProofSvg;
import isofarm.checker.render.ProofText;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The result of {@code check} as text, as JSON and as proof files. */
record CheckOutput(
    CheckResult result, ModelSelection model, String workload, List<String> warnings) {
  /** The text output counts this many signatures at most. */
  private static final int MAXIMUM_SIGNATURE_ROWS = 20;

  private static String nameTransaction(long id) {
    return "T" + id;
  }

  private String formatProof(Anomaly anomaly) {
    return anomaly.signature()
        + "\n  "
        + String.join(
            "\n  ",
            ProofText.describeProof(
                anomaly, CheckOutput::nameTransaction, model.nameWeakestModel(anomaly)))
        + "\n";
  }

  /** Returns one proof per anomaly type, the most frequent signatures, and the verdict. */
  String formatText() {
    StringBuilder text = new StringBuilder();
    Set<String> shownTypes = new HashSet<>();
    for (Anomaly anomaly : result.anomalies()) {
      if (shownTypes.add(anomaly.anomaly())) {
        text.append(formatProof(anomaly)).append('\n');
      }
    }
    result.signatureCounts().entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(MAXIMUM_SIGNATURE_ROWS)
        .forEach(
            row ->
                text.append(
                    String.format(Locale.ROOT, "%,9d  %s\n", row.getValue(), row.getKey())));
    int omittedCount = result.signatureCounts().size() - MAXIMUM_SIGNATURE_ROWS;
    if (omittedCount > 0) {
      text.append("           and " + omittedCount + " more signatures; --json lists them\n");
    }
    if (listStrongestNames().length > 0) {
      text.append(
          "Strongest model without an anomaly: "
              + String.join(" and ", listStrongestNames())
              + "\n");
    }
    return text.append(
            String.format(
                Locale.ROOT,
                "%s (%s: %,d transactions, %,d committed, %,d operations)",
                formatVerdict(),
                workload,
                result.transactionCount(),
                result.committedCount(),
                result.operationCount()))
        .toString();
  }

  private String[] listStrongestNames() {
    return ConsistencyModel.listStrongest(
            result.isConclusive() ? result.satisfiedModels() : Set.of())
        .stream()
        .map(ConsistencyModel::toString)
        .toArray(String[]::new);
  }

  private String formatVerdict() {
    if (!result.anomalies().isEmpty()) {
      return "Invalid under "
          + model
          + "; the weakest violated model is "
          + model.nameWeakestModel(result.anomalies());
    }
    if (!result.omissions().isEmpty()) {
      return "Inconclusive: " + String.join("; ", result.omissions());
    }
    return result.isCheckable()
        ? "No anomaly under " + model
        : "Inconclusive: no committed transaction read a key that can be checked";
  }

  private ObjectNode convertToJson(Anomaly anomaly) {
    return Json.MAPPER
        .<ObjectNode>valueToTree(anomaly)
        .put("weakest_violated_model", model.nameWeakestModel(anomaly));
  }

  /** Streams the summary, so that a valid history does not pay for loading the object mapper. */
  String formatJson() throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(text).useDefaultPrettyPrinter()) {
      boolean hasAnomaly = !result.anomalies().isEmpty();
      json.writeStartObject();
      if (hasAnomaly || result.isConclusive()) {
        json.writeBooleanField("valid", !hasAnomaly);
      } else {
        json.writeNullField("valid");
      }
      json.writeStringField("model", model.toString());
      json.writeStringField(
          "weakest_violated_model", hasAnomaly ? model.nameWeakestModel(result.anomalies()) : null);
      json.writeFieldName("strongest_models");
      json.writeArray(listStrongestNames(), 0, listStrongestNames().length);
      json.writeStringField("workload", workload);
      json.writeNumberField("transaction_count", result.transactionCount());
      json.writeNumberField("committed_count", result.committedCount());
      json.writeNumberField("operation_count", result.operationCount());
      json.writeFieldName("warnings");
      json.writeArray(warnings.toArray(String[]::new), 0, warnings.size());
      json.writeObjectFieldStart("signature_counts");
      for (Map.Entry<String, Integer> count : result.signatureCounts().entrySet()) {
        json.writeNumberField(count.getKey(), count.getValue());
      }
      json.writeEndObject();
      json.writeArrayFieldStart("anomalies");
      for (Anomaly anomaly : result.anomalies()) {
        Json.MAPPER.writeValue(json, convertToJson(anomaly));
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    return text.toString();
  }

  /** Writes {@code TYPE-N.txt}, {@code .json} and {@code .svg} for each proof. */
  void writeProofs(Path directory) throws IOException {
    Files.createDirectories(directory);
    Map<String, Integer> countOfType = new HashMap<>();
    for (Anomaly anomaly : result.anomalies()) {
      String name = anomaly.anomaly() + "-" + countOfType.merge(anomaly.anomaly(), 1, Integer::sum);
      Files.writeString(directory.resolve(name + ".txt"), formatProof(anomaly));
      Files.writeString(
          directory.resolve(name + ".json"),
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(convertToJson(anomaly))
              + "\n");
      Files.writeString(
          directory.resolve(name + ".svg"),
          ProofSvg.renderProof(anomaly, CheckOutput::nameTransaction) + "\n");
    }
  }
}
