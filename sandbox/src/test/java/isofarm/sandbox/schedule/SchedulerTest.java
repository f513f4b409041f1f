package isofarm.sandbox.schedule;

import static isofarm.sandbox.time.Nanos.MICROSECOND;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.sandbox.time.VirtualClock;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  /**
   * Returns the longest run of scheduling points, 1 µs apart, that each of two busy tasks waits.
   */
  private static long[] measureDelays(long seed) {
    VirtualClock clock = new VirtualClock();
    Scheduler scheduler = new Scheduler(clock);
    Choices choices = new Choices(seed);
    List<Task> tasks =
        LongStream.range(0, 2)
            .<Task>mapToObj(
                key ->
                    new Task(scheduler.createGroup(), choices.createSource(key)) {
                      @Override
                      protected void setSleeping(boolean isSleeping) {}
                    })
            .toList();
    tasks.forEach(Task::wakeTask);
    long[] lastPoints = new long[2];
    long[] delays = new long[2];
    for (long point = 0; point < 3000; point++) {
      int index = tasks.indexOf(scheduler.chooseTask());
      lastPoints[index] = point;
      delays[1 - index] = Math.max(delays[1 - index], point - lastPoints[1 - index]);
      clock.advanceTime(MICROSECOND);
    }
    return delays;
  }

  @Test
  void someSeedsStarveEitherTaskButNoneBeyondTheBound() {
    List<long[]> delays = LongStream.range(0, 100).mapToObj(SchedulerTest::measureDelays).toList();

    assertThat(delays).anyMatch(pair -> pair[0] > 200).anyMatch(pair -> pair[1] > 200);
    assertThat(delays).anyMatch(pair -> pair[0] < 120 && pair[1] < 120);
    assertThat(delays).allMatch(pair -> pair[0] <= 502 && pair[1] <= 502);
  }
}
