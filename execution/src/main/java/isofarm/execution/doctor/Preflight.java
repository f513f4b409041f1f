package isofarm.execution.doctor;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import isofarm.base.UnattributedFailureException;
import isofarm.config.Campaign;
import isofarm.config.ExecutionRules;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.SandboxControl;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.shim.Feature;
import isofarm.target.Deployment;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.TargetFailureException;
import isofarm.target.routing.RoutingDriver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a set-up in which a correct database would seem to have bugs. Any other misbehavior is
 * left to the campaign, which reports it with a case.
 */
public final class Preflight {
  /**
   * A BEGIN that fails half of the time is taken for an unsupported level once in a million checks.
   */
  private static final int BEGIN_ATTEMPT_COUNT = 20;

  private static final Request MARKER_WRITE =
      ScriptClient.createPut("doctor:marker", "earlier instance");
  private static final Logger LOGGER = LoggerFactory.getLogger(Preflight.class);

  private Preflight() {}

  /**
   * Checks a fresh instance of {@code pool} and discards it. The caller must hold no instance.
   *
   * @param crashConsumer gets a fault, an abort or a crash report that has ended the instance
   * @return the campaign for runs, without extra sessions if the target cannot serve them
   * @throws InvalidInputException with the cause, if the target does not suit {@code campaign}
   */
  public static Campaign checkTarget(
      InstancePool pool, Campaign campaign, Consumer<SetupCrash> crashConsumer)
      throws InterruptedException {
    Instance instance = pool.acquireFreshInstance();
    ScriptClient client = new ScriptClient(instance, campaign.isolation());
    Campaign checked;
    try {
      List<SetupCrash> crashes = new ArrayList<>();
      checkReset(client, crashes::add);
      checked = checkClient(client, campaign, crashes::add);
      crashes.stream().findFirst().ifPresent(crashConsumer);
      if (!mayShareData(campaign.target()) || commitStatement(client, MARKER_WRITE) == null) {
        return checked;
      }
    } finally {
      pool.discardInstance(instance);
    }
    checkFreshInstance(pool, campaign);
    return checked;
  }

  /** A second start takes time, so only a command that gets no directory of its own needs it. */
  private static boolean mayShareData(TargetSpec target) {
    return !target.command().isEmpty()
        && Stream.concat(target.command().stream(), target.env().values().stream())
            .noneMatch(word -> word.contains("{data_dir}"));
  }

  private static void checkFreshInstance(InstancePool pool, Campaign campaign)
      throws InterruptedException {
    Instance instance = pool.acquireFreshInstance();
    try {
      Reply marker =
          commitStatement(
              new ScriptClient(instance, campaign.isolation()),
              ScriptClient.createGet(MARKER_WRITE.first()));
      if (new Reply.Value(MARKER_WRITE.second()).equals(marker)) {
        throw new InvalidInputException(
            "a fresh instance has a key that another instance wrote; keep all state in {data_dir}");
      }
    } finally {
      pool.discardInstance(instance);
    }
  }

  /**
   * Checks like {@link #checkTarget}. The caller closes {@code instance}, which has keys
   * afterwards.
   */
  public static Campaign checkInstance(Instance instance, Campaign campaign)
      throws InterruptedException {
    return checkClient(
        new ScriptClient(instance, campaign.isolation()),
        campaign,
        setup -> LOGGER.warn("during the set-up check, {}", setup.crash().cause()));
  }

  private static Campaign checkClient(
      ScriptClient client, Campaign campaign, Consumer<SetupCrash> crashConsumer)
      throws InterruptedException {
    try {
      checkIsolationLevel(client);
      checkDiskFaults(client, campaign);
      if (campaign.search().clientCommand().isEmpty()) {
        boolean usesScans =
            client.getInstance().getInfo().features().contains(Feature.SCAN)
                && !campaign
                    .search()
                    .disabledFeatures()
                    .contains(EnumNames.formatName(Feature.SCAN));
        new KeyComparisonCheck(client, usesScans).checkKeys();
      }
      return campaign.search().clientCommand().isEmpty()
          ? new SessionLimitProbe(client).restrictCampaign(campaign)
          : campaign;
    } catch (TargetFailureException e) {
      reportCrash(client, e, crashConsumer);
      return campaign;
    }
  }

  /**
   * A campaign without race runs sends RESET only between replays, which report no finding. This
   * must be the first check, because a target may end a closed connection's transaction late.
   */
  private static void checkReset(ScriptClient client, Consumer<SetupCrash> crashConsumer)
      throws InterruptedException {
    try {
      if (client.getInstance().getInfo().features().contains(Feature.RESET)
          && commitStatement(client, ScriptClient.createPut(client.createKey("reset"), "1"))
              != null) {
        client.resetData();
      }
      client.finishCheck();
    } catch (TargetFailureException e) {
      reportCrash(client, e, crashConsumer);
    }
  }

  private static void reportCrash(
      ScriptClient client, TargetFailureException failure, Consumer<SetupCrash> crashConsumer)
      throws InterruptedException {
    LOGGER.debug("the target failed during the set-up check", failure);
    if (failure.getFailure() instanceof TargetFailure.Crash crash && crash.isAbnormalExit()) {
      Instance instance = client.getInstance();
      List<Step> steps =
          Stream.concat(
                  Stream.ofNullable(instance.createSeedAction())
                      .map(seed -> new Step(0, seed, Reply.OK, 0)),
                  client.listStepsUntilCrash().stream())
              .toList();
      try {
        SandboxControl.checkFailure(instance, steps, crash, () -> {});
      } catch (UnattributedFailureException e) {
        LOGGER.warn("during the set-up check, {}", e.getMessage());
        return;
      }
      crashConsumer.accept(
          new SetupCrash(steps, crash, instance.getInfo().build(), instance.readLog()));
    }
  }

  /** A fault that has no effect would let a campaign pass without testing anything. */
  private static void checkDiskFaults(ScriptClient client, Campaign campaign)
      throws InterruptedException {
    TargetSpec target = campaign.target();
    if (target.faults().stream().noneMatch(FaultType::isDiskFault)
        || !(client.getInstance().getDriver() instanceof RoutingDriver driver)) {
      return;
    }
    long writeCount = driver.getDeployment().countDiskWrites();
    boolean permitsSandbox = ExecutionRules.permitsSandbox(campaign);
    // A store may write each file elsewhere and rename it. Natively, only power-loss affects that.
    boolean acceptsRenames =
        permitsSandbox
            || driver.getDeployment().getSeed().isPresent()
            || !target.faults().contains(FaultType.SLOW_DISK);
    Map<Path, Object> entries = listDataEntries(driver.getDeployment());
    if (commitStatement(client, ScriptClient.createPut(client.createKey("disk"), "1")) == null) {
      return;
    }
    // A read-only mapping counts only if a further commit changes the data, as after mprotect.
    long checksum =
        permitsSandbox
                && driver.getDeployment().countDiskWrites() == writeCount
                && !driver.getDeployment().hasUncountedWrites()
            ? driver.getDeployment().computeMappedDataChecksum()
            : 0;
    if (checksum != 0
        && commitStatement(client, ScriptClient.createPut(client.createKey("disk"), "2")) == null) {
      return;
    }
    long deadlineNanos = driver.getClock().getNanos() + target.statementTimeout().toNanos();
    while (driver.getDeployment().countDiskWrites() == writeCount) {
      if ((permitsSandbox && driver.getDeployment().hasUncountedWrites())
          || (acceptsRenames && hasNewFile(entries, listDataEntries(driver.getDeployment())))
          || (checksum != 0 && driver.getDeployment().computeMappedDataChecksum() != checksum)) {
        return;
      } else if (driver.getClock().getNanos() - deadlineNanos >= 0) {
        throw new InvalidInputException(
            driver.getDeployment().getSeed().isPresent()
                ? "faults: disk faults need a target that writes files in {data_dir}, but a commit changed none within statement_timeout"
                : "faults: slow-disk and power-loss need a target that calls write(2) on files in {data_dir}, but a commit caused no such call within statement_timeout; without the sandbox, isofarm cannot follow writes through mmap(2) or asynchronous I/O");
      }
      driver.getClock().sleepMillis(1);
    }
  }

  /** Returns the inode of each regular file in the data directories, by path. */
  private static Map<Path, Object> listDataEntries(Deployment deployment) {
    Map<Path, Object> entries = new HashMap<>();
    for (int node = 1; node <= deployment.getNodeCount(); node++) {
      try (Stream<Path> paths = Files.walk(deployment.getDataDirectory(node))) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
          entries.put(path, Files.getAttribute(path, "unix:ino"));
        }
      } catch (IOException | UncheckedIOException e) {
        LOGGER.debug("cannot list the data directory of node {}", node, e);
      }
    }
    return entries;
  }

  private static boolean hasNewFile(Map<Path, Object> oldEntries, Map<Path, Object> newEntries) {
    return !oldEntries.entrySet().containsAll(newEntries.entrySet());
  }

  private static void checkIsolationLevel(ScriptClient client) throws InterruptedException {
    Request begin = client.createBegin();
    for (int attempt = 1; ; attempt++) {
      Reply reply = client.callStatement(client.openSession(), begin);
      client.finishCheck();
      if (!(reply instanceof Reply.Failure error && error.text().startsWith("ERR"))) {
        return;
      } else if (attempt == BEGIN_ATTEMPT_COUNT) {
        throw new InvalidInputException(
            "the target does not support isolation level %s: it answered BEGIN with -%s"
                .formatted(begin.first(), error.text()));
      }
    }
  }

  /** Returns the reply to {@code request} in a transaction of its own, or null on any failure. */
  private static @Nullable Reply commitStatement(ScriptClient client, Request request)
      throws InterruptedException {
    try {
      int session = client.beginTransaction();
      Reply reply = client.callStatement(session, request);
      client.expectReply(session, Request.COMMIT, Reply.OK);
      return reply;
    } catch (RuleViolation | TargetFailureException e) {
      LOGGER.debug("the target failed during the set-up check", e);
      return null;
    }
  }
}
