package isofarm.target.thread;

import static java.nio.charset.StandardCharsets.US_ASCII;

import isofarm.target.CpuAffinity;
import java.io.FileWriter;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * Lowers the priority of threads of a target. Otherwise a thread on its client's core completes a
 * short statement before the client's timer can preempt it (journal/races.md). A system that
 * refuses this only makes races rarer.
 *
 * <p>With autogroups, see sched(7), only the weight of the target's session counts. It must be far
 * below that of isofarm's session, which is divided among all cores that the session keeps busy.
 */
public final class ThreadPriorities {
  private static final int PRIO_PROCESS = 0;

  /** Such a thread does not preempt the client that has just sent it a request. */
  private static final int SCHED_BATCH = 3;

  private static final int NICE_INCREMENT = 5;
  private static final int LOWERED_GROUP_NICE = 19;
  private static final int MAXIMUM_BASE_GROUP_NICE = 13;
  private static final double WEIGHT_RATIO_PER_NICE = 1.25;

  /** Half of isofarm's weight on each core. With more between races, most timers are late. */
  private final int baseGroupNice =
      Math.min(
          MAXIMUM_BASE_GROUP_NICE,
          3
              + (int)
                  (Math.log(CpuAffinity.listAllowedCores().size())
                      / Math.log(WEIGHT_RATIO_PER_NICE)));

  private final Set<Integer> batchThreadIds = new HashSet<>();
  private final Set<Integer> loweredThreadIds = new HashSet<>();

  public void lowerPriority(int threadId) {
    if (batchThreadIds.add(threadId)) {
      Libc.sched_setscheduler(threadId, SCHED_BATCH, new int[1]);
      Libc.setpriority(PRIO_PROCESS, threadId, Libc.getpriority(PRIO_PROCESS, 0) + NICE_INCREMENT);
    }
    if (!loweredThreadIds.contains(threadId) && setGroupNice(threadId, LOWERED_GROUP_NICE)) {
      loweredThreadIds.add(threadId);
    }
  }

  /** Raises the weight of each lowered session, which any other load on its core would starve. */
  public void restoreGroups() {
    loweredThreadIds.removeIf(threadId -> setGroupNice(threadId, baseGroupNice));
  }

  /** Returns false without autogroups, and above ten unprivileged calls a second. */
  private static boolean setGroupNice(int threadId, int nice) {
    // Files.write would throw an unchecked exception for EAGAIN.
    try (var output = new FileWriter("/proc/" + threadId + "/autogroup", US_ASCII)) {
      output.write(Integer.toString(nice));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
