package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.cli.IsofarmProcess;
import isofarm.config.Campaign;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Finds anomalies with the default search, and turns them into cases with {@code shrink}. */
final class SqlCases {
  /** The name under which {@link #fuzzUntil} returns a read skew that can become a lost update. */
  static final String READ_SKEW_WITH_WRITE_CONFLICT = "read-skew-with-write-conflict";

  private static final int OPERATIONS_PER_RUN = 4_000;

  /** Over ten times the mean that the rarest expected anomaly needs. */
  private static final int MAX_RUN_COUNT = 400;

  private SqlCases() {}

  /** Runs seeds from 1 until {@code isDone} accepts the first finding of each anomaly, by name. */
  static Map<String, Finding> fuzzUntil(
      Campaign campaign, Path directory, Predicate<Map<String, Finding>> isDone)
      throws InterruptedException {
    Map<String, Finding> findings = new HashMap<>();
    SearchGuide guide = new SearchGuide(campaign);
    try (Target target = Targets.openTarget(campaign.target(), directory)) {
      for (long seed = 1; seed <= MAX_RUN_COUNT; seed++) {
        RunParameters parameters =
            guide.chooseParameters(seed).withLength(OPERATIONS_PER_RUN, Duration.ofMinutes(10));
        try (Instance instance = target.startInstance()) {
          RunResult result =
              SeedRunner.runSeed(
                  instance, Duration.ZERO, campaign, seed, parameters, RunListener.NONE);
          assertThat(result.failure()).isNull();
          assertThat(result.statistics().computeCommitRate()).isGreaterThan(0.3);
          guide.acceptFeedback(parameters, result.feedback());
          RunOrigin origin =
              new RunOrigin(
                  seed,
                  Json.MAPPER.valueToTree(parameters),
                  instance.getInfo().build(),
                  campaign.target(),
                  campaign.isolation(),
                  campaign.model());
          for (Anomaly anomaly : result.anomalies()) {
            findings.computeIfAbsent(
                canShrinkToLostUpdate(result.steps(), anomaly)
                    ? READ_SKEW_WITH_WRITE_CONFLICT
                    : anomaly.anomaly(),
                name -> createFinding(origin, result, anomaly));
          }
        }
        if (isDone.test(findings)) {
          return findings;
        }
      }
    }
    throw new AssertionError(MAX_RUN_COUNT + " runs found only " + findings.keySet());
  }

  /** The checker renames a reduced read skew if two of its transactions write the same key. */
  private static boolean canShrinkToLostUpdate(List<Step> steps, Anomaly anomaly) {
    if (!anomaly.anomaly().equals("read-skew")) {
      return false;
    }
    Transactions transactions = Transactions.splitSteps(steps);
    List<String> writtenKeys =
        anomaly.proof().cycle().stream()
            .flatMap(
                edge ->
                    transactions.getTransaction(edge.from()).operations().stream()
                        .map(Statement::request)
                        .filter(request -> request.verb().isWrite())
                        .map(Request::first)
                        .distinct())
            .toList();
    return writtenKeys.stream().distinct().count() < writtenKeys.size();
  }

  private static Finding createFinding(RunOrigin origin, RunResult result, Anomaly anomaly) {
    int lastIndex = Transactions.splitSteps(result.steps()).findLastProofStep(anomaly.proof());
    return new Finding(
        origin, new Counterexample(result.steps().subList(0, lastIndex + 1), anomaly));
  }

  /**
   * Shrinks {@code finding} into {@code output}, and returns the confirmed, minimal case's file.
   */
  static Path shrinkFinding(SqlExample example, Finding finding, Path output)
      throws IOException, InterruptedException {
    Path caseFile = shrinkToAnyAnomaly(example, finding, output);
    Failure original = finding.counterexample().failure();
    Failure shrunk = CaseFormat.readCase(caseFile).counterexample().failure();
    assertThat(shrunk.anomaly()).isIn(listNamesAfterShrinking(original));
    assertThat(shrunk.isConfirmable()).isEqualTo(original.isConfirmable());
    return caseFile;
  }

  /** Returns a finding of {@link #fuzzUntil} from the test resources. */
  static Finding readStoredFinding(String name) throws IOException {
    return FindingFormat.readFinding(
        IsofarmProcess.ROOT.resolve(
            "system-tests/src/test/resources/findings/" + name + ".finding"));
  }

  /**
   * Returns the labeled, minimal case's file. Which finding a run gives depends on timing, and one
   * of its removals can show an anomaly of any type, which 1-minimality then makes the case.
   */
  static Path shrinkToAnyAnomaly(SqlExample example, Finding finding, Path output)
      throws IOException, InterruptedException {
    Path file = output.resolveSibling(output.getFileName() + ".finding");
    FindingFormat.writeFinding(file, finding);
    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(
            output.getParent(),
            "shrink",
            file,
            "--campaign",
            example.requireFile(),
            "--out",
            output);
    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    JsonNode row = Json.MAPPER.readTree(output.resolve("report.json").toFile()).get("cases").get(0);

    Path caseFile = output.resolve(row.get("file").asText());
    Failure failure = CaseFormat.readCase(caseFile).counterexample().failure();
    assertThat(failure).isInstanceOf(Anomaly.class);
    assertThat(row.get("anomaly").asText()).isEqualTo(failure.anomaly());
    assertThat(List.of(row.get("label").asText(), row.get("minimal").asText()))
        .containsExactly(failure.isConfirmable() ? "confirmed" : "witnessed", "true");
    return caseFile;
  }

  /** 1-minimality can leave a read skew with one key, or remove the row that a scan had read. */
  private static List<String> listNamesAfterShrinking(Failure failure) {
    boolean citesScan =
        failure.proof().listEvidence().stream().anyMatch(cited -> cited.verb() == Verb.SCAN);
    if (failure.anomaly().equals("read-skew")) {
      return List.of("read-skew", "lost-update", "non-repeatable-read", "phantom");
    }
    return failure.anomaly().equals("write-skew") && citesScan
        ? List.of("write-skew", "phantom-write-skew")
        : List.of(failure.anomaly());
  }

  /** Returns {@code steps}, which must have an anomaly, as a case. */
  static Case createCase(Campaign campaign, List<Step> steps) {
    return Case.forPendingFinding(
        "c1-0", "g1", createFinding(campaign, steps, anomaly -> true), "");
  }

  static Finding createFinding(Campaign campaign, List<Step> steps, Predicate<Anomaly> isSelected) {
    RunOrigin origin = RunOrigin.forCampaign(campaign, 1, Json.MAPPER.createObjectNode(), "build");
    Anomaly anomaly =
        Checker.checkSteps(steps, campaign.model()).anomalies().stream()
            .filter(isSelected)
            .findFirst()
            .orElseThrow();
    return new Finding(origin, new Counterexample(steps, anomaly));
  }
}
