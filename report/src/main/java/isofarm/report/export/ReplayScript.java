package isofarm.report.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.Json;
import isofarm.config.ConsistencyModel;
import isofarm.config.FaultType;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.CaseFormat;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.FaultNames;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.report.table.Resources;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders a case that no plain client can run as a Python script that calls isofarm replay. */
final class ReplayScript {
  private static final String TEMPLATE = Resources.readText(ReplayScript.class, "call_replay.py");

  private ReplayScript() {}

  static String renderScript(Case exportedCase) {
    return fillTemplate(Comments.describeCase(exportedCase, "#"), exportedCase);
  }

  /** Renders the steps of a crash or a hang, which name neither their target nor their model. */
  static String renderFailureScript(List<Step> steps) {
    int nodeCount = Transactions.splitSteps(steps).getFaults().getHighestNode();
    List<FaultType> faults =
        steps.stream()
            .map(Step::action)
            .filter(Action::startsFault)
            .flatMap(action -> Stream.ofNullable(FaultNames.findType(action.getName())))
            .toList();
    RunOrigin origin =
        new RunOrigin(
            0,
            Json.MAPPER.createObjectNode(),
            "",
            TargetSpec.forCommand(List.of("false")).withNodesAndFaults(nodeCount, faults),
            IsolationLevel.READ_COMMITTED,
            ConsistencyModel.READ_COMMITTED);
    Counterexample failure =
        new Counterexample(steps, new TargetFailure.Crash("a crash or a hang"));
    return fillTemplate(
        "", Case.forPendingFinding("failure", "", new Finding(origin, failure), ""));
  }

  private static String fillTemplate(String comment, Case exportedCase) {
    String launcher = System.getProperty("isofarm.home", "") + "/bin/isofarm";
    return TEMPLATE
        .replace(
            "LAUNCHER_BASE64 = \"\"", "LAUNCHER_BASE64 = " + encodeBytes(launcher.getBytes(UTF_8)))
        .replace(
            "CASE_FILE_BASE64 = \"\"",
            comment + "CASE_FILE_BASE64 = " + encodeBytes(CaseFormat.encodeCase(exportedCase)));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getMimeEncoder()
        .encodeToString(bytes)
        .lines()
        .collect(Collectors.joining("\n", "\"\"\"\n", "\n\"\"\""));
  }
}
