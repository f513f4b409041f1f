package isofarm.history.step;

import isofarm.base.EnumNames;
import isofarm.config.FaultType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Relates the names of steps to the values of the campaign key {@code faults}. */
public final class FaultNames {
  private FaultNames() {}

  /** Returns the fault that a step with {@link Action#getName} {@code name} starts. */
  public static @Nullable FaultType findType(String name) {
    return switch (name) {
      case "kill" -> FaultType.KILL;
      case "pause" -> FaultType.PAUSE;
      case "stall", "delay-message" -> FaultType.PARTITION;
      case "hold-write", "hold-sync" -> FaultType.SLOW_DISK;
      case "power-loss" -> FaultType.POWER_LOSS;
      case "shift-clock" -> FaultType.CLOCK;
      default ->
          Arrays.stream(Action.DiskError.Kind.values())
                  .anyMatch(kind -> EnumNames.formatName(kind).equals(name))
              ? FaultType.DISK_ERROR
              : null;
    };
  }
}
