package isofarm.coordinator.work;

import isofarm.base.Durations;
import isofarm.config.Campaign;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * The least work with which a campaign can pass.
 *
 * @param slotMillis the slot time of fuzzing
 * @param seedCount the completed seeds
 * @param needsMostWorkers true for the default floor, which is too low to show that a large farm
 *     has done its work
 */
public record WorkFloor(long slotMillis, long seedCount, boolean needsMostWorkers) {
  public static final String RESTORE_SHORTFALL =
      "the campaign was restored from a backup or an old disk, which lacks the findings that followed it";

  /** Below 1, so that the gaps between the leases of a single slot cause no extension. */
  private static final double DURATION_SHARE = 0.9;

  /** The drain and the jobs on findings can take the rest of the time until the deadline. */
  private static final double DEADLINE_SHARE = 0.5;

  public static WorkFloor forCampaign(Campaign campaign, Instant submissionTime) {
    if (campaign.seedCount() != null) {
      return new WorkFloor(0, campaign.seedCount(), false);
    }
    if (campaign.coreTime() != null) {
      return new WorkFloor(campaign.coreTime().toMillis(), 0, false);
    }
    long runMillis = (long) (DURATION_SHARE * campaign.duration().toMillis());
    if (campaign.deadline() != null) {
      long availableMillis = Duration.between(submissionTime, campaign.deadline()).toMillis();
      // A late start does not lower the floor.
      long plannedMillis = Math.max(availableMillis, campaign.duration().toMillis());
      runMillis = Math.min(runMillis, (long) (DEADLINE_SHARE * plannedMillis));
    }
    return new WorkFloor(runMillis * campaign.target().getCoreCount(), 0, true);
  }

  public boolean isReached(long doneSlotMillis, long completedSeedCount) {
    return doneSlotMillis >= slotMillis && completedSeedCount >= seedCount;
  }

  /** Returns why {@code work} does not show the absence of failures. */
  public Optional<String> findShortfall(WorkDone work) {
    if (work.restoreCount() > 0) {
      return Optional.of(RESTORE_SHORTFALL);
    }
    if (!work.spoolingWorkerIds().isEmpty()) {
      return Optional.of(
          "worker "
              + work.spoolingWorkerIds().get(0)
              + " announced a sighting, but did not upload it");
    }
    if (needsMostWorkers && work.hasLostMostWorkers()) {
      return Optional.of(
          "most of the workers were disconnected at the end, so their spools may hold findings");
    }
    if (work.unfinishedSeedCount() > 0) {
      return Optional.of(
          work.unfinishedSeedCount() + " of the issued seeds had no result at the end");
    }
    if (work.completedSeedCount() < seedCount) {
      return Optional.of(
          work.completedSeedCount() + " of the " + seedCount + " required seeds completed");
    }
    if (work.slotMillis() < slotMillis) {
      return Optional.of(
          "fuzzing got "
              + formatMillis(work.slotMillis())
              + " of slot time, below the floor of "
              + formatMillis(slotMillis));
    }
    return Optional.empty();
  }

  private static String formatMillis(long millis) {
    return Durations.formatDuration(Duration.ofMillis(millis));
  }
}
