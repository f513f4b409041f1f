package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import isofarm.config.TargetSpec;

/** What races in a run. Only with {@link #NONE} does the seed fix the schedule. */
public enum RaceMode {
  NONE,
  /** An otherwise ordinary run in which some clients disconnect before the reply to COMMIT. */
  DISCONNECTS,
  /** A run of {@link isofarm.history.step.RaceBlock}s. */
  STATEMENTS,
  /** The same on several cores, for races that need threads that run at once. */
  MULTICORE,

  /** Unscheduled load on a few keys and on several cores, as in a plain stress test. */
  STRESS,

  /** An otherwise ordinary run in the sandbox, whose threads are suspended at chosen locations. */
  PREEMPTIONS,

  /** Such preemptions in short scenarios on new keys, which need a target with one node. */
  SCENARIOS;

  private static final int MULTICORE_CORE_COUNT = 2;

  public boolean racesStatements() {
    return this == STATEMENTS || this == MULTICORE;
  }

  /** Returns whether only a sandboxed run can have this mode. */
  public boolean needsSandbox() {
    return this == PREEMPTIONS || this == SCENARIOS;
  }

  /** Returns the number of cores that a run in this mode occupies. */
  public int countCores(TargetSpec target) {
    return (this == MULTICORE || this == STRESS) && target.cores() == null
        ? MULTICORE_CORE_COUNT
        : target.getCoreCount();
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
