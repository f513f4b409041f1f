package isofarm.worker.trial;

import isofarm.api.trial.Trial;
import isofarm.api.trial.TrialClaim;
import isofarm.api.trial.TrialResult;
import isofarm.execution.replay.Replayer;
import isofarm.history.format.StepCodec;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.outbox.CoordinatorLink;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays other slots' trials until none is left. */
public final class TrialHelper {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrialHelper.class);

  /**
   * A shrink posts trials in bursts; a helper that started a run between two would miss the second.
   */
  private static final Duration CLAIM_WAIT = Duration.ofMillis(500);

  private final CoordinatorLink link;
  private final SlotBuilds builds;
  private final String workerId;
  private final Set<String> runningTrialIds;

  public TrialHelper(
      CoordinatorLink link, SlotBuilds builds, String workerId, Set<String> runningTrialIds) {
    this.link = link;
    this.builds = builds;
    this.workerId = workerId;
    this.runningTrialIds = runningTrialIds;
  }

  public void replayTrials(Trial firstTrial, int slotIndex) throws InterruptedException {
    Optional<Trial> next = Optional.of(firstTrial);
    while (next.isPresent()) {
      Trial trial = next.get();
      runningTrialIds.add(trial.id());
      try {
        long startNanos = System.nanoTime();
        TrialResult result = new TrialResult(trial.id(), replayTrial(trial, slotIndex));
        Duration replayTime = Duration.ofNanos(System.nanoTime() - startNanos);
        // The next burst follows the slowest replay of this one, which may take as long again.
        Duration maxWait =
            Collections.min(List.of(CLAIM_WAIT.plus(replayTime), Duration.ofSeconds(30)));
        next =
            link.tryCall(client -> client.claimTrial(new TrialClaim(workerId, result, maxWait)))
                .flatMap(claimed -> claimed);
      } finally {
        runningTrialIds.remove(trial.id());
      }
    }
  }

  private byte[] replayTrial(Trial trial, int slotIndex) throws InterruptedException {
    try {
      SlotInstances instances = builds.getInstances(trial.campaignId());
      if (slotIndex >= instances.getCampaign().target().getMaxInstanceCount()) {
        return TrialCodec.FAILURE;
      }
      Replayer replayer = instances.replayer();
      return TrialCodec.encodeReplay(
          replayer.replaySchedule(StepCodec.decodeSteps(trial.schedule()), trial.mode()).get());
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOGGER.warn("cannot replay trial {}: {}", trial.id(), e.toString());
      return TrialCodec.FAILURE;
    }
  }
}
