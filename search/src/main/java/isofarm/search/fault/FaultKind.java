package isofarm.search.fault;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** One kind of fault. The {@link Outage} decides when the faults start and end. */
interface FaultKind {
  static FaultKind forType(FaultType type, TargetSpec target, boolean isSandboxed) {
    return switch (type) {
      case KILL -> new KillFault(/* losesPower= */ false);
      case POWER_LOSS -> {
        FaultKind kills = new KillFault(/* losesPower= */ true);
        yield isSandboxed ? new PowerLossFault(kills) : kills;
      }
      case DISK_ERROR -> new DiskErrorFault();
      case SLOW_DISK -> new SlowDiskFault();
      case CLOCK -> new ClockFault(target);
      case PAUSE -> new PauseFault();
      case PARTITION -> new PartitionFault();
    };
  }

  /** Returns the relative frequency of this kind. */
  int getWeight();

  /** Returns faults that start together and end separately. The first is on {@code site.node()}. */
  List<Fault> drawFaults(FaultSite site, SeededRandom random);
}
