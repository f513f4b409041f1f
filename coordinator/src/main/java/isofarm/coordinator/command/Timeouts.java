package isofarm.coordinator.command;

import java.time.Duration;

/**
 * The leader's time limits.
 *
 * @param lease the silence after which a worker loses its tasks
 * @param progress the time without progress, beyond the target's start timeout, after which a live
 *     worker loses a task
 * @param bundleRetention the age at which a bundle that nothing needs is deleted
 */
public record Timeouts(Duration lease, Duration progress, Duration bundleRetention) {
  public static final Timeouts DEFAULT =
      new Timeouts(Duration.ofSeconds(60), Duration.ofMinutes(10), Duration.ofDays(7));
}
