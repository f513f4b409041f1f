package isofarm.api.finding;

import isofarm.history.finding.Counterexample;
import java.util.Comparator;

/** The size of a schedule. A checkpoint replaces the stored one only if its size is smaller. */
public record ScheduleSize(int operationCount, int transactionCount, int stepCount)
    implements Comparable<ScheduleSize> {
  private static final Comparator<ScheduleSize> ORDER =
      Comparator.comparingInt(ScheduleSize::operationCount)
          .thenComparingInt(ScheduleSize::transactionCount)
          .thenComparingInt(ScheduleSize::stepCount);

  public static ScheduleSize measureSchedule(Counterexample counterexample) {
    return new ScheduleSize(
        counterexample.countOperations(),
        counterexample.countTransactions(),
        counterexample.steps().size());
  }

  public boolean isSmallerThan(ScheduleSize other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(ScheduleSize other) {
    return ORDER.compare(this, other);
  }
}
