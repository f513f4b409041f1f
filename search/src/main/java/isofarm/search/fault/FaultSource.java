package isofarm.search.fault;

import static java.util.Objects.requireNonNull;

import isofarm.config.Campaign;
import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.search.swarm.SeededRandom;
import isofarm.target.TargetInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Alternates between a workload, whose transactions may stay open, and fault rounds. */
public final class FaultSource implements StatementSource {
  private static final int MINIMUM_WORKLOAD_STEPS = 20;
  private static final int FAULTLESS_WORKLOAD_STEPS = 1_000;

  /** Only a run that has had many rounds can afford a long build-up before the next. */
  private static final int WORKLOAD_STEP_LIMIT_PER_ROUND = 100;

  /**
   * The workload gets at most this many further steps to finish its blocked and paused statements.
   */
  private static final int SETTLING_STEP_LIMIT = 200;

  private static final int RECENT_WRITE_COUNT = 48;
  private static final int OLD_KEY_COUNT = 8;

  private final Campaign campaign;
  private final TargetInfo info;
  private final PlacedWorkload workload;
  private final FaultScript script;
  private final TargetTimeouts timeouts = new TargetTimeouts();
  private final SeededRandom random;
  private final int operationLimit;
  private final Queue<Release> pendingReleases = new ArrayDeque<>();

  /** The key of each write so far. */
  private final List<String> writtenKeys = new ArrayList<>();

  private @Nullable FaultState state;

  private int stepCount;
  private int operationCount;
  private int roundCount;
  private int activeFaultCount;
  private int lastSession;
  private int remainingWorkloadSteps;
  private boolean isInRound;
  private boolean hasEnded;

  /** Creates a source whose rounds use only the features of {@code info}. */
  public FaultSource(
      StatementSource workload, Campaign campaign, TargetInfo info, long seed, int operationLimit) {
    NodeSessions sessions = new NodeSessions();
    int nodeCount = campaign.target().nodes();
    this.workload = new PlacedWorkload(workload, sessions, nodeCount);
    this.campaign = campaign;
    this.info = info;
    this.operationLimit = operationLimit;
    script = new FaultScript(sessions, this.workload);
    random = new SeededRandom(seed);
    // The checker learns from the steps that there are several nodes.
    if (nodeCount > 1) {
      pendingReleases.add(sessions.connectSession(nodeCount));
    }
  }

  @Override
  public void acceptFaultState(FaultState newState) {
    state = newState;
  }

  public int getStepCount() {
    return stepCount;
  }

  @Override
  public @Nullable Release chooseRelease() {
    Release release =
        hasEnded || !pendingReleases.isEmpty() ? pendingReleases.poll() : chooseNextRelease();
    if (release != null) {
      recordRelease(release);
    }
    return release;
  }

  private @Nullable Release chooseNextRelease() {
    if (isInRound) {
      Release release = script.chooseRelease();
      if (release != null) {
        return release;
      } else if (script.countBlockedClients() > 0) {
        // A transaction of the workload may hold the lock.
        return workload.listActiveSessions().isEmpty() ? null : workload.chooseRelease();
      }
      isInRound = false;

      remainingWorkloadSteps =
          campaign.target().faults().isEmpty()
              ? FAULTLESS_WORKLOAD_STEPS
              : random.drawPareto(
                  MINIMUM_WORKLOAD_STEPS, roundCount * WORKLOAD_STEP_LIMIT_PER_ROUND);
      if (operationCount >= operationLimit) {
        return endRun();
      }
    }
    if (--remainingWorkloadSteps >= (workload.isIdle() ? 0 : -SETTLING_STEP_LIMIT)) {
      return workload.chooseRelease();
    }
    startRound();
    return chooseNextRelease();
  }

  private void startRound() {
    FaultRound round =
        new FaultRound(
            new FaultTarget(campaign, info, requireNonNull(state)),
            script,
            timeouts,
            ++roundCount,
            random.drawSeed());
    if (roundCount == 1) {
      round.addPausePointDiscovery();
    }
    Set<String> keys =
        new LinkedHashSet<>(
            writtenKeys.subList(
                Math.max(0, writtenKeys.size() - RECENT_WRITE_COUNT), writtenKeys.size()));
    for (int count = 0; count < OLD_KEY_COUNT && !writtenKeys.isEmpty(); count++) {
      keys.add(random.drawElement(writtenKeys));
    }
    round.addInstructions(List.copyOf(keys));
    isInRound = true;
  }

  private @Nullable Release endRun() {
    hasEnded = true;
    workload
        .listActiveSessions()
        .forEach(session -> pendingReleases.add(new Release(session, new Action.Disconnect())));
    return pendingReleases.poll();
  }

  private void recordRelease(Release release) {
    stepCount++;
    lastSession = release.session();
    if (release.action() instanceof Request request && request.verb().isOperation()) {
      operationCount++;
      if (request.verb().isWrite()) {
        writtenKeys.add(request.first());
      }
    } else if (release.action() instanceof Action.NodeAction
        || release.action() instanceof Action.LinkAction) {
      activeFaultCount += release.action().startsFault() ? 1 : -1;
    }
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    ScriptClient client = script.findClient(session);
    if (client != null) {
      script.acceptReply(client, reply);
    } else {
      workload.acceptReply(session, reply);
    }
  }

  @Override
  public void acceptSlowDeadlock() {
    workload.acceptSlowDeadlock();
  }

  /** A fault that is meant to follow an acknowledgement must not overtake a slow commit. */
  @Override
  public boolean isReplyDue(int session) {
    return session == lastSession && activeFaultCount == 0 && script.isOnlyClient(session);
  }
}
