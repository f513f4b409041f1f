package isofarm.target.thread;

import static java.nio.charset.StandardCharsets.US_ASCII;

import isofarm.target.CpuAffinity;
import java.io.FileWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lowers the priority of threads of a target. Otherwise a thread on its client's core completes a
 * short statement before the client's timer can preempt it (journal/races.md). A system that
 * refuses this only makes races rarer.
 */
public final class ThreadPriorities {
  private static final int PRIO_PROCESS = 0;

  /** Such a thread does not preempt the client that has just sent it a request. */
  private static final int SCHED_BATCH = 3;

  private static final int NICE_INCREMENT = 5;
  private static final int MAXIMUM_GROUP_NICE = 19;
  private static final double WEIGHT_RATIO_PER_NICE = 1.25;

  private static final int GROUP_NICE_INCREMENT = 4;

  /**
   * With autogroups, see sched(7), each session has one weight. A target has a session of its own,
   * whereas isofarm's weight is divided among its cores. This value gives the target a quarter of
   * that: at half of it, about 40% of the timers are late.
   */
  private static final int MINIMUM_GROUP_NICE =
      Math.min(
          MAXIMUM_GROUP_NICE,
          6
              + (int)
                  (Math.log(CpuAffinity.listAllowedCores().size())
                      / Math.log(WEIGHT_RATIO_PER_NICE)));

  /** Depends on the load of this process's session, so all its targets share it. */
  private static final AtomicInteger GROUP_NICE = new AtomicInteger(MINIMUM_GROUP_NICE);

  private final Map<Integer, Integer> groupNicesByThreadId = new HashMap<>();

  public void lowerPriority(int threadId) {
    int groupNice = GROUP_NICE.get();
    if (groupNicesByThreadId.getOrDefault(threadId, 0) == groupNice) {
      return;
    }
    Libc.sched_setscheduler(threadId, SCHED_BATCH, new int[1]);
    Libc.setpriority(PRIO_PROCESS, threadId, Libc.getpriority(PRIO_PROCESS, 0) + NICE_INCREMENT);
    Path autogroup = Path.of("/proc/" + threadId + "/autogroup");
    try {
      if (Files.isWritable(autogroup)) {
        // Files.write would throw an unchecked exception for EAGAIN.
        try (var output = new FileWriter(autogroup.toFile(), US_ASCII)) {
          output.write(Integer.toString(groupNice));
        }
      }
      groupNicesByThreadId.put(threadId, groupNice);
    } catch (IOException e) {
      // The kernel allows ten such writes a second, so the next call repeats this one.
    }
  }

  /** Lowers the threads further, for a session that also keeps cores of other processes busy. */
  public static void increaseGroupNice() {
    GROUP_NICE.updateAndGet(nice -> Math.min(nice + GROUP_NICE_INCREMENT, MAXIMUM_GROUP_NICE));
  }

  /** Undoes part of an increase, since any other thread on its core starves such a target. */
  public static void decreaseGroupNice() {
    GROUP_NICE.updateAndGet(nice -> Math.max(nice - 1, MINIMUM_GROUP_NICE));
  }
}
