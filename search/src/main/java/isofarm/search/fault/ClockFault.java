package isofarm.search.fault;

import isofarm.config.TargetSpec;
import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** Steps the wall clock of one node forward or backward, and back again at the end. */
final class ClockFault implements FaultKind {
  /** NTP steps a clock instead of slewing it from this offset on (RFC 5905, STEPT). */
  private static final int MIN_OFFSET_MILLIS = 125;

  private final int maxOffsetMillis;

  ClockFault(TargetSpec target) {
    maxOffsetMillis = target.computeMaxClockOffsetMillis();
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
