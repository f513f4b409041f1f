package isofarm.yardstick;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The measurements of one campaign on one build: one line of scores.jsonl. */
record Score(
    Build build,
    int exitCode,
    long statementCount,
    double fuzzSeconds,
    double drainSeconds,
    int unfinishedTaskCount,
    int caseCount,
    long flakyCaseCount,
    long replayCount,
    long replayHitCount,
    List<Group> groups) {

  static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /**
   * A group with a published case.
   *
   * @param bugNames the attribution of the best case, which {@code label} also describes
   */
  record Group(
      String id,
      String title,
      List<String> bugNames,
      String label,
      int operationCount,
      double firstCaseSeconds) {
    static Group readGroup(JsonNode report, JsonNode group, List<String> bugNames) {
      JsonNode bestCase = findBestCase(report, group);
      double firstCaseSeconds =
          report
              .required("cases")
              .valueStream()
              .filter(entry -> entry.required("group").equals(group.required("id")))
              .mapToDouble(entry -> entry.required("published_after_seconds").asDouble())
              .min()
              .orElseThrow();
      return new Group(
          group.required("id").asText(),
          group.path("title").asText(group.required("anomaly").asText()),
          bugNames,
          bestCase.required("label").asText(),
          bestCase.required("operation_count").asInt(),
          firstCaseSeconds);
    }
  }

  static JsonNode findBestCase(JsonNode report, JsonNode group) {
    JsonNode caseId = group.required("case_ids").required(0);
    return report
        .required("cases")
        .valueStream()
        .filter(entry -> entry.required("id").equals(caseId))
        .findFirst()
        .orElseThrow();
  }

  static Score scoreReport(Build build, JsonNode report, List<Group> groups) {
    JsonNode cases = report.required("cases");
    double fuzzSeconds = report.requiredAt("/totals/fuzz_seconds").asDouble();
    return new Score(
        build,
        report.requiredAt("/verdict/exit_code").asInt(),
        report.requiredAt("/totals/statement_count").asLong(),
        fuzzSeconds,
        report.required("elapsed_seconds").asDouble() - fuzzSeconds,
        report.required("unfinished_task_count").asInt(),
        cases.size(),
        cases
            .valueStream()
            .filter(entry -> entry.required("label").asText().equals("flaky"))
            .count(),
        cases.valueStream().mapToLong(entry -> entry.requiredAt("/replays/runs").asLong()).sum(),
        cases.valueStream().mapToLong(entry -> entry.requiredAt("/replays/hits").asLong()).sum(),
        groups);
  }

  static List<Score> readScores(List<Path> scoreFiles) throws IOException {
    var scores = new ArrayList<Score>();
    for (Path scoreFile : scoreFiles) {
      for (String line : Files.readAllLines(scoreFile)) {
        scores.add(MAPPER.readValue(line, Score.class));
      }
    }
    return scores;
  }

  /** Returns the bugs that are the only explanation of some group's best case. */
  List<String> listPublishedBugs() {
    return build.bugNames().stream()
        .filter(
            bugName -> groups.stream().anyMatch(group -> group.bugNames().equals(List.of(bugName))))
        .toList();
  }

  double computeStatementRate() {
    return statementCount / fuzzSeconds;
  }
}
