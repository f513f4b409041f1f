package isofarm.api.finding;

import isofarm.history.finding.Counterexample;
import isofarm.history.step.Verb;
import java.util.Comparator;

/** The size of a schedule. A checkpoint replaces the stored one only if it is smaller. */
public record ScheduleSize(int operationCount, int transactionCount, int maintenanceCount)
    implements Comparable<ScheduleSize> {
  private static final Comparator<ScheduleSize> ORDER =
      Comparator.comparingInt(ScheduleSize::operationCount)
          .thenComparingInt(ScheduleSize::transactionCount)
          .thenComparingInt(ScheduleSize::maintenanceCount);

  public static ScheduleSize measureSchedule(Counterexample counterexample) {
    long maintenanceCount =
        counterexample.steps().stream().filter(step -> step.hasVerb(Verb.MAINTAIN)).count();
    return new ScheduleSize(
        counterexample.countOperations(),
        counterexample.countTransactions(),
        (int) maintenanceCount);
  }

  public boolean isSmallerThan(ScheduleSize other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(ScheduleSize other) {
    return ORDER.compare(this, other);
  }
}
