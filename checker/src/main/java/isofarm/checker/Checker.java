package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Step;
import java.util.List;

/** Checks a history against a consistency model. */
@SuppressWarnings("DoNotCallSuggester")
public final class Checker {
  private Checker() {}

  /** Checks any prefix of a run that started from an empty database. */
  public static CheckResult checkSteps(List<Step> steps, ConsistencyModel model) {
    throw new UnsupportedOperationException();
  }
}
