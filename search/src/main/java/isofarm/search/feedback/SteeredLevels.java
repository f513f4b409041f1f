package isofarm.search.feedback;

import isofarm.search.swarm.Parameter;
import java.util.List;

/** The swarm levels whose weights follow feedback. */
final class SteeredLevels {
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

  private SteeredLevels() {}
}
