package isofarm.yardstick.evaluation;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A report's directory, and the content of its report.json. */
record Report(Path directory, JsonNode root) {
  /** Returns the entries of {@code cases} and {@code masked_cases} in {@code group}, best first. */
  List<JsonNode> listCases(JsonNode group) {
    return Stream.concat(
            group.path("case_ids").valueStream(), group.path("masked_case_ids").valueStream())
        .flatMap(id -> streamCases().filter(entry -> entry.required("id").equals(id)))
        .toList();
  }

  double findFirstFindingSeconds() {
    return Stream.concat(streamCases(), root.path("pending").valueStream())
        .mapToDouble(
            entry -> entry.path("acknowledged_after_seconds").asDouble(Double.POSITIVE_INFINITY))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private Stream<JsonNode> streamCases() {
    return Stream.concat(
        root.required("cases").valueStream(), root.path("masked_cases").valueStream());
  }

  /** Returns the file that {@code fieldName} names in each entry of {@code pending} that has it. */
  List<Path> listPendingFiles(String fieldName) {
    return root.path("pending")
        .valueStream()
        .filter(entry -> entry.path(fieldName).isTextual())
        .map(entry -> resolveFile(entry, fieldName))
        .filter(Files::exists)
        .toList();
  }

  Path resolveFile(JsonNode entry, String fieldName) {
    return directory.resolve(entry.required(fieldName).asText());
  }
}
