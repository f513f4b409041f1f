package isofarm.config;

import java.util.Optional;

/** Checks that a campaign asks only for what its {@code execution} can do. */
public final class ExecutionRules {
  /** H2's client opens sockets of the host, on threads of its own. */
  public static final String H2_PROBLEM = "the sandbox cannot run protocol h2; use protocol jdbc";

  public static final String CLOCK_PROBLEM = describeNativeFault(FaultType.CLOCK);

  private ExecutionRules() {}

  static ExecutionMode readMode(YamlSection root) {
    return root.findValue("execution", ExecutionMode::parseName).orElse(ExecutionMode.AUTO);
  }

  /** Returns a fault of {@code target} that no native run can inject. */
  public static Optional<FaultType> findSandboxFault(TargetSpec target) {
    return target.faults().stream()
        .filter(fault -> fault == FaultType.CLOCK || fault == FaultType.DISK_ERROR)
        .findFirst();
  }

  /** Returns whether {@code execution: auto} sandboxes some runs, if the set-up check permits. */
  public static boolean permitsSandbox(Campaign campaign) {
    return campaign.target().execution() == null && findSandboxProblem(campaign).isEmpty();
  }

  /** Returns which option of {@code campaign} excludes the sandbox. */
  public static Optional<String> findSandboxProblem(Campaign campaign) {
    return findSandboxProblem(campaign.target(), campaign.search());
  }

  /** Returns a clause on the cause and the cost of a campaign's lack of the sandbox. */
  public static String describeFallback(String reason) {
    return "runs are native, because "
        + reason
        + ". Native runs find fewer bugs that need a fault, a timer or a thread race, and their cases can be flaky";
  }

  private static Optional<String> findSandboxProblem(TargetSpec target, SearchSettings search) {
    if (target.protocol() == Protocol.H2) {
      return Optional.of(H2_PROBLEM);
    } else if (target.getCoreCount() > 1) {
      return Optional.of("the sandbox runs on one core, but target.cores is " + target.cores());
    } else if (!search.clientCommand().isEmpty()) {
      return Optional.of("the sandbox cannot serve client_command, which runs in real time");
    }
    return Optional.empty();
  }

  static void checkCampaign(YamlSection root, TargetSpec target, SearchSettings search) {
    Optional<FaultType> fault = findSandboxFault(target);
    Optional<String> problem = findSandboxProblem(target, search);
    if (target.usesSandbox()) {
      if (problem.isPresent()) {
        throw root.describeKeyError("execution", problem.get());
      }
    } else if (fault.isPresent() && target.execution() == ExecutionMode.NATIVE) {
      throw root.describeKeyError("execution", describeNativeFault(fault.get()));
    } else if (fault.isPresent() && problem.isPresent()) {
      throw root.describeKeyError(
          "faults", fault.get() + " needs the sandbox, but " + problem.get());
    }
  }

  public static String describeNativeFault(FaultType fault) {
    return "the fault %s needs the sandbox; set execution: sandbox, or remove %s from faults"
        .formatted(fault, fault);
  }
}
