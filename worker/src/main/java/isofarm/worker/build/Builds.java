package isofarm.worker.build;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.base.InconclusiveException;
import isofarm.config.FaultTolerance;
import isofarm.config.FaultType;
import isofarm.config.Limit;
import isofarm.config.TargetSpec;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.target.InstanceLimit;
import isofarm.target.Target;
import isofarm.target.capture.BundleWatcher;
import isofarm.target.capture.ChangeDetector;
import isofarm.target.capture.EscapeCheck;
import isofarm.target.capture.ImplicitBundle;
import isofarm.target.capture.RestoredBuild;
import isofarm.target.capture.TestedBuild;
import isofarm.target.capture.UnrecordedData;
import isofarm.transfer.BundleTransfer;
import isofarm.worker.outbox.CoordinatorLink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * The builds that the slots of one worker use. A build is open while a slot holds it. Thread-safe.
 */
public final class Builds implements AutoCloseable {
  private final CoordinatorLink link;
  private final TargetOpener targetOpener;
  private final BundleCache bundles;
  private final Path instanceDirectory;
  private final long memoryBudgetBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Key, Build> builds = new ConcurrentHashMap<>();
  private final Map<Build, Integer> holderCounts = new ConcurrentHashMap<>();

  /**
   * By {@code max_instances}. A build shares its limit with its control and with earlier builds.
   */
  private final Map<Integer, InstanceLimit> instanceLimits = new ConcurrentHashMap<>();

  /**
   * Names an open build.
   *
   * @param isStored whether another campaign compares with it. It then runs from its stored files,
   *     and only with its own values of settings
   * @param conditions those of the campaign that compares with it
   */
  record Key(String qualifiedId, boolean isStored, @Nullable Conditions conditions) {}

  /**
   * What a campaign injects and tolerates. Its stored builds run alike, whatever their own had.
   *
   * @param judgesHang whether {@code statementTimeout} also replaces a longer one. Otherwise a slow
   *     build would hang before the failure for which it is replayed
   */
  record Conditions(
      int nodeCount,
      List<FaultType> faults,
      FaultTolerance tolerance,
      Duration statementTimeout,
      Map<Limit, Long> limits,
      List<String> disabledFeatures,
      boolean judgesHang) {
    static Conditions fromTarget(TargetSpec spec) {
      return new Conditions(
          spec.nodes(),
          spec.faults(),
          spec.faultTolerance(),
          spec.statementTimeout(),
          spec.limits(),
          spec.disabledFeatures(),
          /* judgesHang= */ false);
    }

    Conditions adaptToFailure(Failure failure) {
      return withJudgesHang(failure instanceof TargetFailure.Hang);
    }

    Conditions withJudgesHang(boolean newJudgesHang) {
      return new Conditions(
          nodeCount, faults, tolerance, statementTimeout, limits, disabledFeatures, newJudgesHang);
    }

    TargetSpec applyToTarget(TargetSpec own) {
      TargetSpec spec =
          own.withTolerances(
                  judgesHang || statementTimeout.compareTo(own.statementTimeout()) > 0
                      ? statementTimeout
                      : own.statementTimeout(),
                  limits)
              .withDisabledFeaturesOf(disabledFeatures);
      return spec.nodes() != nodeCount || spec.faults().containsAll(faults)
          ? spec
          : spec.withNodesAndFaults(
              nodeCount,
              Stream.concat(spec.faults().stream(), faults.stream()).distinct().toList(),
              tolerance);
    }
  }

  /** Opens a target whose instances are under {@code workDirectory}. */
  @FunctionalInterface
  public interface TargetOpener {
    Target openTarget(TargetSpec spec, Path workDirectory, String buildId);
  }

  public Builds(
      CoordinatorLink link,
      BundleTransfer transfer,
      TargetOpener targetOpener,
      Path workerDirectory,
      long cacheLimit,
      long memoryBudgetBytes) {
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.link = link;
    this.targetOpener = targetOpener;
    bundles = new BundleCache(workerDirectory.resolve("bundles"), transfer, cacheLimit);
    instanceDirectory = workerDirectory.resolve("instances");
  }

  /**
   * Returns the campaign's build, fetching its definition and its bundle if necessary. A download
   * does not block the slots that open or release other builds.
   */
  Build acquireBuild(Key key) throws IOException, InterruptedException {
    Build open = builds.get(key);
    CampaignDefinition definition =
        open != null
            ? open.getDefinition()
            : link.awaitCall(client -> client.getDefinition(key.qualifiedId()));
    String hash = definition.bundleHash();
    Path content = hash == null ? null : acquireBundle(hash);
    try {
      return holdBuild(key, definition, content);
    } catch (IOException | InterruptedException | RuntimeException e) {
      bundles.releaseBundle(hash);
      if (Thread.interrupted()) {
        throw new InterruptedException("interrupted while opening " + key.qualifiedId());
      }
      throw e;
    }
  }

  private Path acquireBundle(String hash) throws InterruptedException {
    try {
      return bundles.acquireBundle(hash);
    } catch (IOException | UncheckedIOException e) {
      throw new InconclusiveException("cannot store bundle " + hash + ": " + e, e);
    }
  }

  private Build holdBuild(Key key, CampaignDefinition definition, @Nullable Path content)
      throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      Build build = builds.get(key);
      if (build == null || build.hasChangedFiles()) {
        build = openBuild(definition, content, key, build);
        builds.put(key, build);
      }
      holderCounts.merge(build, 1, Integer::sum);
      return build;
    } finally {
      lock.unlock();
    }
  }

  void releaseBuild(Key key, Build build) {
    lock.lock();
    try {
      if (holderCounts.computeIfPresent(build, (unused, count) -> count == 1 ? null : count - 1)
          == null) {
        builds.remove(key, build);
        build.getTarget().close();
      }
      bundles.releaseBundle(build.getDefinition().bundleHash());
    } finally {
      lock.unlock();
    }
  }

  private Build openBuild(
      CampaignDefinition definition, @Nullable Path content, Key key, @Nullable Build replaced)
      throws IOException, InterruptedException {
    boolean isStored = key.isStored();
    Conditions conditions = key.conditions();
    TargetSpec own = definition.campaign().target();
    TargetSpec spec = conditions == null ? own : conditions.applyToTarget(own);
    if (content == null) {
      return new Build(definition, openTarget(spec, definition), isStored, () -> false);
    }
    try {
      if (!ImplicitBundle.isImplicit(spec, content)) {
        TargetSpec unpacked = spec.withUnpackedBundle(content);
        BooleanSupplier changeDetector = () -> false;
        if (spec.bundle() != null) {
          Path bundle = Path.of(spec.bundle());
          if (isStored) {
            EscapeCheck.checkBundle(unpacked, bundle, chooseInstanceLimit(spec));
          } else {
            changeDetector =
                BundleWatcher.watchBundle(unpacked, bundle, chooseInstanceLimit(spec))
                    ::hasChangedFiles;
          }
        }
        return new Build(
            definition, openTarget(unpacked, definition), isStored, changeDetector, replaced);
      }
      // The copy lacks the files that the recorded start has not shown, so it is the second choice.
      ChangeDetector inPlace = ChangeDetector.forOriginal(spec, content);
      if (!isStored && !inPlace.hasChangedFiles()) {
        return new Build(
            definition,
            openTarget(TestedBuild.prependRecordedPath(spec, content), definition),
            isStored,
            inPlace::hasChangedFiles,
            replaced);
      }
      ChangeDetector pinned = ChangeDetector.forCopy(spec, content);
      return new Build(
          definition,
          openRestoredTarget(spec, content, isStored, definition),
          isStored,
          pinned::hasChangedFiles,
          replaced);
    } catch (IOException | UncheckedIOException e) {
      throw new InconclusiveException(
          "cannot open bundle " + definition.bundleHash() + ": " + e, e);
    }
  }

  private Target openRestoredTarget(
      TargetSpec spec, Path content, boolean isStored, CampaignDefinition definition)
      throws IOException, InterruptedException {
    Path root = Files.createTempDirectory(Files.createDirectories(instanceDirectory), "build-");
    Runnable deleteFiles = () -> FileUtils.deleteQuietly(root.toFile());
    try {
      TargetSpec copy = RestoredBuild.restoreBuild(spec, content, root, chooseInstanceLimit(spec));
      if (isStored) {
        UnrecordedData.copyUnchangedFiles(spec, copy, content, definition.dataDigests());
      } else {
        TestedBuild.linkUnrecordedData(spec, copy, content);
      }
      return openTarget(copy, definition).withCleanup(deleteFiles);
    } catch (IOException | InterruptedException | RuntimeException e) {
      deleteFiles.run();
      throw e;
    }
  }

  private Target openTarget(TargetSpec spec, CampaignDefinition definition) {
    return targetOpener
        .openTarget(spec, instanceDirectory, definition.computeBuildId())
        .withInstanceLimit(chooseInstanceLimit(spec));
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
    holderCounts.keySet().forEach(build -> build.getTarget().close());
  }

  /**
   * Deletes the instances of an earlier worker that died together with its watchdog. The caller
   * holds the lock of the worker's directory. A surviving watchdog may be deleting the same files.
   */
  public void deleteStaleInstances() {
    FileUtils.deleteQuietly(instanceDirectory.toFile());
  }
}
