package isofarm.config;

import isofarm.base.EnumNames;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The limits of what a target promises under faults.
 *
 * @param maxFaultyNodes how many nodes may have a fault before all have recovered; null means all
 * @param restartsSplitNodes whether a node that was paused or cut off rejoins only by a restart
 */
public record FaultTolerance(@Nullable Integer maxFaultyNodes, boolean restartsSplitNodes) {
  /** Creates the default, which the JSON form of a target omits. */
  public FaultTolerance() {
    this(null, false);
  }

  static FaultTolerance readTolerance(YamlSection root) {
    return new FaultTolerance(
        root.findValue("max_faulty_nodes", ScalarParsers::parseCount).orElse(null),
        root.findValue("rejoin", name -> EnumNames.parseName(Rejoin.class, "rejoin", name))
            .equals(Optional.of(Rejoin.RESTART)));
  }

  private enum Rejoin {
    AUTOMATIC,
    RESTART
  }
}
