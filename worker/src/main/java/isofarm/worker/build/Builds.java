package isofarm.worker.build;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.InstanceLimit;
import isofarm.target.Target;
import isofarm.worker.outbox.CoordinatorLink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/**
 * The builds that the slots of one worker use. A build is open while a slot holds it. Thread-safe.
 */
public final class Builds implements AutoCloseable {
  private final CoordinatorLink link;
  private final BiFunction<TargetSpec, Path, Target> targetOpener;
  private final BundleCache bundles;
  private final Path instanceDirectory;
  private final long memoryBudgetBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<String, Build> builds = new ConcurrentHashMap<>();
  private final Map<String, Integer> holderCounts = new ConcurrentHashMap<>();

  /**
   * By {@code max_instances}. A build shares its limit with its control and with earlier builds.
   */
  private final Map<Integer, InstanceLimit> instanceLimits = new ConcurrentHashMap<>();

  public Builds(
      CoordinatorLink link,
      BiFunction<TargetSpec, Path, Target> targetOpener,
      Path workerDirectory,
      long cacheLimit,
      long memoryBudgetBytes) {
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.link = link;
    this.targetOpener = targetOpener;
    bundles = new BundleCache(workerDirectory.resolve("bundles"), link, cacheLimit);
    instanceDirectory = workerDirectory.resolve("instances");
  }

  /** Returns the campaign's build, fetching its definition and its bundle if necessary. */
  Build acquireBuild(String campaignId) throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      Build build = builds.get(campaignId);
      if (build == null) {
        build = openBuild(link.awaitCall(client -> client.getDefinition(campaignId)));
        builds.put(campaignId, build);
      }
      holderCounts.merge(campaignId, 1, Integer::sum);
      return build;
    } finally {
      lock.unlock();
    }
  }

  void releaseBuild(String campaignId) {
    lock.lock();
    try {
      if (holderCounts.computeIfPresent(
              campaignId, (unused, count) -> count == 1 ? null : count - 1)
          == null) {
        requireNonNull(builds.remove(campaignId)).getTarget().close();
      }
    } finally {
      lock.unlock();
    }
  }

  private Build openBuild(CampaignDefinition definition) throws IOException, InterruptedException {
    TargetSpec spec = definition.campaign().target();
    String hash = definition.bundleHash();
    if (hash != null) {
      Set<String> usedHashes =
          builds.values().stream()
              .map(build -> build.getDefinition().bundleHash())
              .filter(Objects::nonNull)
              .collect(Collectors.toSet());
      try {
        spec = spec.withUnpackedBundle(bundles.fetchBundle(hash, usedHashes));
      } catch (IOException | UncheckedIOException e) {
        throw new InconclusiveException("cannot store bundle " + hash + ": " + e, e);
      }
    }
    return new Build(
        definition,
        targetOpener.apply(spec, instanceDirectory).withInstanceLimit(chooseInstanceLimit(spec)));
  }

  /**
   * A cluster in every slot can exceed the memory, and the kernel's kills would count as crashes.
   */
  private InstanceLimit chooseInstanceLimit(TargetSpec spec) {
    return spec.nodes() > 1 && spec.maxInstances() == null
        ? InstanceLimit.forMemory(memoryBudgetBytes, spec.nodes())
        : instanceLimits.computeIfAbsent(spec.getMaxInstanceCount(), InstanceLimit::new);
  }

  @Override
  public void close() {
    builds.values().forEach(build -> build.getTarget().close());
  }

  /**
   * Deletes the instances of an earlier worker that died together with its watchdog. The caller
   * holds the lock of the worker's directory. A surviving watchdog may be deleting the same files.
   */
  public void deleteStaleInstances() {
    FileUtils.deleteQuietly(instanceDirectory.toFile());
  }
}
