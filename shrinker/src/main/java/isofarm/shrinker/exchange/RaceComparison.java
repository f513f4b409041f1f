package isofarm.shrinker.exchange;

import isofarm.shrinker.exchange.ExchangeResult.Outcome;

/** Tries each of two races in the window of the other. */
record RaceComparison(
    Trigger.Race first, WindowSearch firstSearch, Trigger.Race second, WindowSearch secondSearch) {
  /** The share of each window in which the other case must fail. */
  private static final double MUTUAL_COVERAGE = 0.65;

  /** That share if only one case has two writers of a key. */
  private static final double EXACT_COVERAGE = 0.9;

  /** The share of a window that must lie in a wider one. */
  private static final double NESTED_COVERAGE = 0.8;

  /** The windows of two bugs can be nearly equal, but they then need different other steps. */
  ExchangeResult decideOutcome() throws InterruptedException {
    if (first.needsBackgroundWork() != second.needsBackgroundWork()) {
      return new ExchangeResult(Outcome.DIFFERENT, "only one case needs background work");
    }
    String reason = "the cases need different suspensions, or different faults after them";
    for (Window firstWindow : first.windows()) {
      for (Window secondWindow : second.windows()) {
        if (haveSameShape(firstWindow.form(), secondWindow.form())) {
          if (areExchangeable(firstWindow, secondWindow)) {
            return new ExchangeResult(
                Outcome.SAME_BUG, "each case fails with a suspension in the other's window");
          }
          reason = "the cases fail in different windows";
        }
      }
    }
    return new ExchangeResult(Outcome.DIFFERENT, reason);
  }

  /** Of two needed suspensions, one can lie in the window of another bug by chance. */
  private static boolean haveSameShape(Form firstForm, Form secondForm) {
    return firstForm.countSuspendedStatements() == secondForm.countSuspendedStatements()
        && firstForm.listLaterFaults().equals(secondForm.listLaterFaults());
  }

  private boolean areExchangeable(Window firstWindow, Window secondWindow)
      throws InterruptedException {
    double firstCoverage =
        firstWindow.computeCoverageBy(secondSearch.probePoints(secondWindow, firstWindow));
    if (firstCoverage == 0) {
      return false;
    }
    double secondCoverage =
        secondWindow.computeCoverageBy(firstSearch.probePoints(firstWindow, secondWindow));
    double least = Math.min(firstCoverage, secondCoverage);
    Form firstForm = firstWindow.form();
    Form secondForm = secondWindow.form();
    if (first.needsBackgroundWork() && !firstForm.suspendsBackgroundWork()) {
      // That work can need a part of the suspended statement to start, which narrows a window.
      return least >= MUTUAL_COVERAGE
          || (least > 0 && Math.max(firstCoverage, secondCoverage) >= NESTED_COVERAGE);
    }
    return least
        >= (firstForm.hasWriteConflict() == secondForm.hasWriteConflict()
            ? MUTUAL_COVERAGE
            : EXACT_COVERAGE);
  }
}
