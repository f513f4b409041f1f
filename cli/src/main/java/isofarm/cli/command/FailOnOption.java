package isofarm.cli.command;

import isofarm.verdict.FailOn;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that chooses which groups give exit code 1. */
final class FailOnOption {
  @Option(
      names = "--fail-on",
      paramLabel = "new|regressed|introduced|any",
      split = ",",
      description = "The groups that give exit code 1 (default: any).")
  private List<FailOn> rules = new ArrayList<>();

  List<FailOn> getRules() {
    return rules.isEmpty() ? List.of(FailOn.ANY) : rules;
  }
}
