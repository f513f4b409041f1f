package isofarm.search.fault;

import isofarm.config.TargetSpec;
import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** Steps the wall clock of one node forward or backward, and back again at the end. */
final class ClockFault implements FaultKind {
  /** NTP steps a clock instead of slewing it from this offset on (RFC 5905, STEPT). */
  private static final int MIN_OFFSET_MILLIS = 125;

  /** A correct target may wait until its clock has caught up, which must not look like a hang. */
  private final int maxOffsetMillis;

  ClockFault(TargetSpec target) {
    long timeoutMillis =
        Math.min(target.statementTimeout().toMillis(), target.startTimeout().toMillis());
    maxOffsetMillis = (int) Math.max(1, Math.min(Integer.MAX_VALUE, timeoutMillis) / 2);
  }

  @Override
  public int getWeight() {
    return 20;
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    int millis =
        random.drawLogUniform(Math.min(MIN_OFFSET_MILLIS, maxOffsetMillis), maxOffsetMillis);
    return List.of(
        new Fault(
            site.node(),
            Fault.Effect.DEGRADED,
            new Action.ShiftClock(site.node(), random.drawChance(50) ? millis : -millis)));
  }
}
