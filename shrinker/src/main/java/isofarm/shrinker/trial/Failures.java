package isofarm.shrinker.trial;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Failure;
import java.util.ArrayList;
import java.util.List;

/** Lists what a replay shows to be wrong. */
public final class Failures {
  private Failures() {}

  /** Returns the checker's anomalies, and then the crashes, hangs and error replies. */
  public static List<Failure> listFailures(Replay replay, ConsistencyModel model) {
    List<Failure> failures = new ArrayList<>(Checker.checkSteps(replay.steps(), model).anomalies());
    failures.addAll(replay.failures());
    return failures;
  }
}
