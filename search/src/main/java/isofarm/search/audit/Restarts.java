package isofarm.search.audit;

import isofarm.checker.recovery.SuspectedWrite;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Repeats {@code kills} that were active together, and that the campaign therefore permits. */
record Restarts(List<Action.Kill> kills, int nodeCount) implements RepeatedFaults {
  static final Restarts NONE = new Restarts(List.of(), 0);

  private static final int MAX_REPETITION_COUNT = 3;

  /** Returns the first distinct restarts between {@code write} and the read that lacks it. */
  static List<Restarts> findRestarts(List<Step> steps, SuspectedWrite write, int nodeCount) {
    List<List<Action.Kill>> killLists = new ArrayList<>();
    List<Action.Kill> kills = new ArrayList<>();
    for (Step step : steps.subList(write.writerStart(), write.readerStart())) {
      if (step.action() instanceof Action.Kill kill) {
        kills.add(kill);
      } else if (step.action() instanceof Action.Start && !kills.isEmpty()) {
        killLists.add(List.copyOf(kills));
        kills.clear();
      }
    }
    return killLists.stream()
        .distinct()
        .limit(MAX_REPETITION_COUNT)
        .map(each -> new Restarts(each, nodeCount))
        .toList();
  }

  @Override
  public void addInstructions(AuditScript script) {
    IntStream.rangeClosed(1, nodeCount).forEach(script::addReconnection);
    kills.forEach(kill -> script.addAction(0, kill));
    kills.forEach(kill -> script.addAction(0, new Action.Start(kill.node())));
    script.addRecovery(nodeCount);
  }
}
