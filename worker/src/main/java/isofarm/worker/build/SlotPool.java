package isofarm.worker.build;

import isofarm.config.TargetSpec;
import isofarm.execution.replay.LocalReplayer;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import java.util.List;

/** One slot's instances with the settings and mode of {@code spec}, which run on {@code cores}. */
record SlotPool(
    TargetSpec spec, List<Integer> cores, InstancePool instances, LocalReplayer replayer)
    implements AutoCloseable {
  static SlotPool openPool(Target target, List<Integer> cores) {
    InstancePool instances = new InstancePool(target, 0);
    return new SlotPool(target.getSpec(), cores, instances, new LocalReplayer(instances, 1));
  }

  @Override
  public void close() {
    replayer.close();
    instances.close();
  }
}
