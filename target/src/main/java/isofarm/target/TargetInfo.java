package isofarm.target;

import java.util.List;
import java.util.Set;

/**
 * What an instance reports about itself.
 *
 * @param tasks the names of the maintenance tasks
 * @param writeFormCount how many equivalent statement forms a write has; 1 for RESP targets
 */
public record TargetInfo(
    String build, Set<Feature> features, List<String> tasks, int writeFormCount) {}
