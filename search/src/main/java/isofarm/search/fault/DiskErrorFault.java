package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.history.step.Action.DiskError.Kind;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** Makes writes or syncs of one node fail. */
final class DiskErrorFault implements FaultKind {
  /** A commit makes one to three calls, and a flush or a checkpoint of a small store about ten. */
  private static final int MAX_CALL_POSITION = 12;

  /** Only a discarded writeback loses data by itself, so it is listed twice. */
  private static final List<Kind> KINDS =
      List.of(
          Kind.SHORTEN_WRITE,
          Kind.FILL_DISK,
          Kind.FAIL_WRITE,
          Kind.FAIL_SYNC,
          Kind.FAIL_WRITEBACK,
          Kind.FAIL_WRITEBACK);

  /** Returns an error of one of the next {@code maxCallPosition} calls. */
  static Action.DiskError drawError(int node, int maxCallPosition, SeededRandom random) {
    Kind kind = random.drawElement(KINDS);
    // A disk that works again at once shows a target that continues after an error.
    int callCount =
        random.drawChance(kind == Kind.FILL_DISK ? 30 : 65)
            ? 1
            : random.drawElement(List.of(2, Action.DiskHold.ALL_CALLS));
    // Few calls need a new block.
    int position = random.drawLogUniform(1, kind == Kind.FILL_DISK ? 3 : maxCallPosition);
    return new Action.DiskError(node, kind, position - 1, callCount);
  }

  @Override
  public int getWeight() {
    return 35;
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    return List.of(
        new Fault(
            site.node(), Fault.Effect.DEGRADED, drawError(site.node(), MAX_CALL_POSITION, random)));
  }
}
