package isofarm.worker.load;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Computes the busy share of some cores from {@code /proc/stat}. The JDK's figure covers the whole
 * machine, and is therefore too low for a process whose affinity mask excludes idle cores.
 */
public final class CoreLoad {
  /** The columns from "user" to "steal"; the later ones are contained in those. */
  private static final int COLUMN_COUNT = 8;

  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;

  private final List<String> rowNames;
  private long lastTotalTicks;
  private long lastIdleTicks;

  public CoreLoad(Collection<Integer> cores) {
    rowNames = cores.stream().map(core -> "cpu" + core).toList();
  }

  int countCores() {
    return rowNames.size();
  }

  /** Returns the busy share since the last call, or 0 if no tick has elapsed. */
  public double measureBusyShare() {
    return updateBusyShare(MachineLoad.readLines("/proc/stat"));
  }

  double updateBusyShare(List<String> statLines) {
    long totalTicks = 0;
    long idleTicks = 0;
    for (String line : statLines) {
      String[] fields = line.split(" +", -1);
      if (rowNames.contains(fields[0])) {
        long[] ticks =
            Arrays.stream(fields).skip(1).limit(COLUMN_COUNT).mapToLong(Long::parseLong).toArray();
        totalTicks += Arrays.stream(ticks).sum();
        idleTicks += ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN];
      }
    }
    long elapsedTicks = totalTicks - lastTotalTicks;
    double share = elapsedTicks <= 0 ? 0 : 1 - (double) (idleTicks - lastIdleTicks) / elapsedTicks;
    lastTotalTicks = totalTicks;
    lastIdleTicks = idleTicks;
    return share;
  }
}
