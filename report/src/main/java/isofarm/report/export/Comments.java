package isofarm.report.export;

import static java.util.stream.Collectors.joining;

import isofarm.config.Protocol;
import isofarm.history.finding.Case;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.RaceBlock;
import isofarm.report.table.ControlCharacters;
import isofarm.report.text.CaseText;
import java.util.TreeMap;

/** Formats the line comments of exported scripts. */
final class Comments {
  private Comments() {}

  /** Returns the case's timeline and proof, and the server settings that it was recorded with. */
  static String describeCase(Case exportedCase, String marker) {
    StringBuilder text = new StringBuilder(CaseText.describeCase(exportedCase));
    new TreeMap<>(exportedCase.origin().target().settings())
        .forEach(
            (name, value) ->
                text.append(ControlCharacters.escapeLine("Server setting: " + name + " = " + value))
                    .append('\n'));
    if (RaceBlock.isRepeated(exportedCase.counterexample().steps())
        && exportedCase.origin().target().protocol() != Protocol.RESP) {
      text.append(
          "The statement that races must be held midway, as by a breakpoint in the server, while the next ones run.\n");
    }
    if (exportedCase.origin().target().protocol().isSql()
        && exportedCase.counterexample().steps().stream()
            .anyMatch(step -> step.action().startsFault())) {
      text.append("SQL cannot perform the faults of this case; use isofarm replay.\n");
    }
    if (exportedCase.origin().target().protocol().isSql()
        && exportedCase.origin().target().nodes() > 1) {
      text.append("The sessions of this case run on the nodes that its timeline names.\n");
    }
    if (PreemptionSteps.hasPreemption(exportedCase.counterexample().steps())) {
      text.append(
          "The failure needs a suspended thread, which no client can cause; use isofarm replay.\n");
    }
    return text.toString()
        .lines()
        .map(line -> (marker + " " + line).stripTrailing() + "\n")
        .collect(joining());
  }
}
