package isofarm.config;

import java.util.Optional;

/** Checks that a campaign asks only for what its {@code execution} can do. */
public final class ExecutionRules {
  /** H2's client opens sockets of the host, on threads of its own. */
  public static final String H2_PROBLEM = "the sandbox cannot run protocol h2; use protocol jdbc";

  public static final String CLOCK_PROBLEM =
      "the fault clock needs the sandbox; set execution: sandbox, or remove clock from faults";

  private ExecutionRules() {}

  /**
   * Reads the key {@code execution}. Of the listed faults, only {@code clock} makes {@code auto}
   * choose the sandbox.
   */
  static ExecutionMode readMode(YamlSection root) {
    ExecutionMode mode =
        root.findValue("execution", ExecutionMode::parseName).orElse(ExecutionMode.AUTO);
    return mode == ExecutionMode.AUTO
            && root.readList("faults", FaultType::parseName).contains(FaultType.CLOCK)
        ? ExecutionMode.SANDBOX
        : mode;
  }

  /** Returns why the mode of {@code target} cannot run it. */
  private static Optional<String> findProblem(TargetSpec target) {
    if (!target.usesSandbox()) {
      return target.faults().contains(FaultType.CLOCK)
          ? Optional.of(CLOCK_PROBLEM)
          : Optional.empty();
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
              throw root.hasKey("execution")
                  ? root.describeKeyError("execution", problem)
                  : root.describeKeyError("faults", "clock needs the sandbox, but " + problem);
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
