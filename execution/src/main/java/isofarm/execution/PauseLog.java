package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.target.Deployment;
import isofarm.target.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The recent pauses of a run, and the exits that they explain. A correct node may end itself when
 * it finds that its lease has expired or that its watchdog was not served
 * (journal/delayed-fault-effects.md).
 */
final class PauseLog {
  /** No lease or watchdog is shorter. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A node checks a timeout at least once within it, and then takes up to this long to exit. */
  private static final long SHUTDOWN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int LOG_TAIL_LENGTH = 200;

  private static final Pattern EXPIRY_TEXT =
      Pattern.compile(
          "(?i)watchdog|\\blease|fenc(ed|ing)|timed? ?-?out|deadline|expired|\\bstall|stuck|\\bpause");

  /** The functions at the end of a crash's summary. */
  private static final Pattern LOCATION_TEXT = Pattern.compile("(?: in \\S+)+$");

  /** A pause runs every handler of a timeout, so only these names of functions show an intent. */
  private static final Pattern WATCHDOG_FUNCTION = Pattern.compile("(?i)watchdog|fenc(e|ing)");

  /** The errors of language runtimes, by which no watchdog ends a process. */
  private static final Pattern RUNTIME_ERROR_TEXT =
      Pattern.compile(
          "(?i)(null|nil) ?pointer|nil map|concurrent ?(map|modification)|(index|bounds) ?out ?of"
              + "|divide by zero|with overflow|on a `None` value|ClassCastException"
              + "|\\b(Key|Index|Attribute|Type|Name|ZeroDivision)Error");

  private static final Pattern DEFECT_TEXT =
      Pattern.compile(
          "(?i)corrupt|checksum|assert|invariant|inconsisten|null ?pointer|panic|exception|traceback");

  /** SIGILL, SIGBUS, SIGFPE and SIGSEGV, with which no watchdog ends a process. */
  private static final Pattern FAULT_SIGNAL_TEXT = Pattern.compile("\\(signal (4|7|8|11)\\)");

  private static final String ABORT_SIGNAL_TEXT = "(signal 6)";

  /**
   * @param deadlineNanos the time until which the node can react
   * @param logTail the end of the node's log at its resumption
   */
  private record Resumption(long deadlineNanos, String logTail) {}

  private final Deployment deployment;
  private final Map<Integer, Long> startNanosByPausedNode = new HashMap<>();
  private final Map<Integer, Resumption> resumptionsByNode = new HashMap<>();

  PauseLog(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Called before {@code node} changes to {@code state}. */
  void recordState(int node, NodeState state) {
    long nowNanos = deployment.getClock().getNanos();
    Long startNanos = startNanosByPausedNode.remove(node);
    if (state == NodeState.PAUSED) {
      startNanosByPausedNode.put(node, nowNanos);
    } else if (deployment.getNodeState(node) == NodeState.KILLED) {
      resumptionsByNode.remove(node);
    } else if (state == NodeState.RUNNING
        && startNanos != null
        && nowNanos - startNanos >= MIN_PAUSE_NANOS) {
      String log = deployment.readNodeLog(node);
      resumptionsByNode.put(
          node,
          new Resumption(
              nowNanos + (nowNanos - startNanos) + SHUTDOWN_NANOS,
              log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH))));
    }
  }

  /** Called when no node has exited. Only that ends a reaction time, since an exit shows late. */
  void recordSurvival() {
    if (!resumptionsByNode.isEmpty()) {
      long nowNanos = deployment.getClock().getNanos();
      resumptionsByNode.values().removeIf(each -> nowNanos - each.deadlineNanos > 0);
    }
  }

  boolean explainsCrash(TargetFailure.Crash crash) {
    List<Integer> exitedNodes =
        IntStream.rangeClosed(1, deployment.getNodeCount())
            .filter(deployment::hasExited)
            .boxed()
            .toList();
    return !exitedNodes.isEmpty()
        && !crash.hasSanitizerReport()
        && !FAULT_SIGNAL_TEXT.matcher(crash.cause()).find()
        && exitedNodes.stream().allMatch(node -> isDeliberateExit(node, crash));
  }

  /** A crash report, an abort or a text about a defect is deliberate only if it names an expiry. */
  private boolean isDeliberateExit(int node, TargetFailure.Crash crash) {
    Resumption resumption = resumptionsByNode.get(node);
    if (resumption == null) {
      return false;
    }
    String log = deployment.readNodeLog(node);
    int tailIndex = log.indexOf(resumption.logTail);
    String output = tailIndex < 0 ? log : log.substring(tailIndex + resumption.logTail.length());
    String lastLine = output.strip().lines().reduce((first, second) -> second).orElse("");
    String summary = crash.findSummary().orElse(lastLine);
    if (RUNTIME_ERROR_TEXT.matcher(summary).find()) {
      return false;
    } else if (crash.findSummary().isPresent()) {
      return EXPIRY_TEXT.matcher(LOCATION_TEXT.matcher(summary).replaceFirst("")).find()
          || WATCHDOG_FUNCTION.matcher(summary).find();
    }
    return EXPIRY_TEXT.matcher(lastLine).find()
        || (!crash.cause().contains(ABORT_SIGNAL_TEXT) && !DEFECT_TEXT.matcher(output).find());
  }
}
