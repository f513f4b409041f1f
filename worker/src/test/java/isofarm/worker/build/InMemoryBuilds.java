package isofarm.worker.build;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.shim.Feature;
import isofarm.shrinker.InMemoryDriver;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.server.Database;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;

/** A slot's instances of the stand-in's snapshot engine, in this process. */
public final class InMemoryBuilds {
  private InMemoryBuilds() {}

  public static SlotInstances openInstances(long seed, EnumSet<Feature> features, Bug... bugs) {
    return openInstances(seed, features, () -> {}, bugs);
  }

  /** {@code onStart} runs before each start of an instance, and may throw. */
  public static SlotInstances openInstances(
      long seed, EnumSet<Feature> features, Runnable onStart, Bug... bugs) {
    return openInstances(
        TargetSpec.forCommand(List.of("in-memory", "{port}")), seed, features, onStart, bugs);
  }

  public static SlotInstances openInstances(
      TargetSpec spec, long seed, EnumSet<Feature> features, Runnable onStart, Bug... bugs) {
    Campaign campaign =
        Campaign.forTarget(
            "test", spec, IsolationLevel.SNAPSHOT_ISOLATION, ConsistencyModel.SNAPSHOT_ISOLATION);
    SplittableRandom random = new SplittableRandom(seed);
    Target target =
        new Target(
            campaign.target(),
            () -> {
              onStart.run();
              return new Instance(
                  new InMemoryDriver(
                      new Database(EngineKind.SNAPSHOT, Set.of(bugs), features, "", random.split()),
                      () -> false));
            },
            () -> {});
    return new SlotInstances(
        new Build(
            new CampaignDefinition(
                "c1", "uid", campaign, null, null, List.of("w1", "w2"), Instant.EPOCH, ""),
            target,
            false,
            () -> false),
        StartConcurrency.createSerial(),
        SlotCores.createUnpinned(),
        new AtomicReference<>());
  }
}
