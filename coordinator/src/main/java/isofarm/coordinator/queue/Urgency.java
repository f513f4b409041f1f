package isofarm.coordinator.queue;

/** How long a job may wait for a slot, most urgent first. */
public enum Urgency {
  /** The job ends any run. */
  IMMEDIATE(0),
  /** The job ends a run that has amortized its start, which takes a real database 1 to 4 s. */
  PROMPT(10_000),
  /** A drain waits for the job. Until then it takes a free slot, unless runs are unusually long. */
  REQUIRED(120_000),
  /** A drain waits for the job for a limited time, and it yields its slot to a required one. */
  AWAITED(Long.MAX_VALUE),
  /** No drain waits for the job, and it yields its slot to any other. */
  OPTIONAL(Long.MAX_VALUE);

  /** The age below which a job of this urgency does not end a run of a fuzzing campaign. */
  final long minVictimAgeMillis;

  Urgency(long minVictimAgeMillis) {
    this.minVictimAgeMillis = minVictimAgeMillis;
  }
}
