package isofarm.config;

import java.util.Optional;

/** Checks that a campaign asks only for what its {@code execution} can do. */
public final class ExecutionRules {
  /** H2's client opens sockets of the host, on threads of its own. */
  public static final String H2_PROBLEM = "the sandbox cannot run protocol h2; use protocol jdbc";

  private ExecutionRules() {}

  /** Returns why the mode of {@code target} cannot run it. */
  private static Optional<String> findProblem(TargetSpec target) {
    if (!target.usesSandbox()) {
      return Optional.empty();
    } else if (target.protocol() == Protocol.H2) {
      return Optional.of(H2_PROBLEM);
    } else if (target.getCoreCount() > 1) {
      return Optional.of("the sandbox runs on one core, but target.cores is " + target.cores());
    }
    return target.faults().stream()
        .filter(FaultType::isDiskFault)
        .findFirst()
        .map(fault -> "the sandbox cannot inject the fault " + fault);
  }

  static void checkCampaign(YamlSection root, TargetSpec target, SearchSettings search) {
    findProblem(target)
        .or(() -> target.usesSandbox() ? findSandboxProblem(search) : Optional.empty())
        .ifPresent(
            problem -> {
              throw root.describeKeyError(
                  root.hasKey("execution") ? "execution" : "faults", problem);
            });
  }

  private static Optional<String> findSandboxProblem(SearchSettings search) {
    if (!search.clientCommand().isEmpty()) {
      return Optional.of("the sandbox cannot serve client_command, which runs in real time");
    }
    return search.raceShare() != null && search.raceShare() > 0
        ? Optional.of("the sandbox cannot race statements, but race_share is " + search.raceShare())
        : Optional.empty();
  }
}
