package isofarm.shrinker.slice;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;

/** Creates the transactions of {@link VolumeFiller} writes for one schedule. */
final class Fillers {
  private final Request begin;
  private int writeNumber;

  Fillers(Request begin) {
    this.begin = begin;
  }

  /** Returns {@code transactionCount} transactions of {@code writeCount} writes each. */
  List<Step> createTransactions(int session, int transactionCount, int writeCount) {
    List<Step> steps = new ArrayList<>();
    for (int transaction = 0; transaction < transactionCount; transaction++) {
      steps.add(ScheduleEditor.createStep(session, begin));
      for (int write = 0; write < writeCount; write++) {
        steps.add(ScheduleEditor.createStep(session, VolumeFiller.createWrite(writeNumber++)));
      }
      steps.add(ScheduleEditor.createStep(session, Request.COMMIT));
    }
    return steps;
  }
}
