package isofarm.scheduler.search.feedback;

import isofarm.scheduler.search.swarm.Parameter;
import java.util.List;

/**
 * How a run divides among the levels of the steered parameters. Each array holds one unsigned byte
 * for each level, in the order of {@link #STEERED_PARAMETERS}: that level's share, in 255ths, of
 * the run's steps, novel patterns or sightings.
 */
public record LevelShares(byte[] steps, byte[] novelty, byte[] sightings) {
  /**
   * The parameters whose effect patterns can show. Steering the others, such as value size, would
   * only starve them.
   */
  static final List<Parameter> STEERED_PARAMETERS =
      List.of(
          Parameter.DENSE,
          Parameter.CYCLE_LENGTH,
          Parameter.BYSTANDERS,
          Parameter.CONCURRENCY,
          Parameter.KEYS,
          Parameter.READ_ONLY,
          Parameter.WRITES,
          Parameter.ROLLBACKS,
          Parameter.BLIND_WRITES,
          Parameter.DELETES,
          Parameter.SCANS,
          Parameter.LOCKING_READS,
          Parameter.MAINTENANCE,
          Parameter.YIELDS);

  static final int LEVEL_COUNT = STEERED_PARAMETERS.stream().mapToInt(Parameter::countLevels).sum();
  static final int SCALE = 255;

  public static final LevelShares NONE = new LevelShares(new byte[0], new byte[0], new byte[0]);
}
