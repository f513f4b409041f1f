package isofarm.coordinator.queue;

import com.fasterxml.jackson.annotation.JsonCreator;

/**
 * The account to which a job's core time is charged, highest first. While a campaign fuzzes, a
 * class precedes fuzzing only within its share of the measured core time. journal/job-queue.md
 * derives the shares.
 */
public enum JobClass {
  /** The publication of a cause's first case, and reductions while no finding has a cause. */
  FIRST_CASE(0.25),
  /**
   * The first attempt to reduce a finding or to publish a further case, and the replays that decide
   * a failing group's status.
   */
  REDUCTION(0.15),
  /** Repeated attempts, labels of findings, and retests without a control. */
  BACKGROUND(0.05),
  /** Seeds, with the triage of their sightings. They get all the time that the others leave. */
  FUZZING(1);

  private final double share;

  JobClass(double share) {
    this.share = share;
  }

  /** Also accepts the ten priorities that format 2 stored. */
  @JsonCreator
  public static JobClass parseName(String name) {
    return switch (name) {
      case "NEW_FINGERPRINT", "RETEST", "SAMPLE" -> REDUCTION;
      case "FIRST_RETRY", "SECOND_CASE", "VARIANT", "RETRY", "LABEL" -> BACKGROUND;
      case "FUZZ" -> FUZZING;
      default -> valueOf(name);
    };
  }

  double getShare() {
    return share;
  }
}
