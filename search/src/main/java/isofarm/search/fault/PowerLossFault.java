package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.history.step.DiskLoss;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** A kill that also drops or tears some unsynced changes, which only the sandbox can choose. */
public record PowerLossFault(FaultKind kills) implements FaultKind {
  /** The other losses drop every change whole. */
  private static final int PARTIAL_PERCENT = 80;

  private static final int MAX_LOSS_SEED = 99_999;

  public static DiskLoss drawLoss(SeededRandom random) {
    return random.drawChance(PARTIAL_PERCENT)
        ? new DiskLoss(random.drawInteger(1, MAX_LOSS_SEED), List.of())
        : DiskLoss.ALL;
  }

  @Override
  public int getWeight() {
    return kills.getWeight();
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    return kills.drawFaults(site, random).stream().map(fault -> addLoss(fault, random)).toList();
  }

  private static Fault addLoss(Fault fault, SeededRandom random) {
    List<Action> starts =
        fault.starts().stream()
            .map(
                start ->
                    start instanceof Action.Kill kill ? kill.withLoss(drawLoss(random)) : start)
            .toList();
    return new Fault(fault.node(), fault.effect(), starts, fault.changes(), fault.ends());
  }
}
