package isofarm.yardstick.server;

import java.nio.file.Path;
import java.util.List;

/**
 * The configuration of one server process.
 *
 * @param drift the probability that a COMMIT is aborted at random
 * @param commitThreshold the number of commits after which the late bugs take effect
 */
public record ServerOptions(
    EngineType engineType,
    Path dataDirectory,
    double drift,
    int commitThreshold,
    List<String> bugNames) {
  /** Returns whether a mutant removes a lock, and so needs sessions that run in parallel. */
  public boolean hasRaceMutant() {
    return bugNames.stream().anyMatch(name -> name.contains("-unlock-"));
  }
}
