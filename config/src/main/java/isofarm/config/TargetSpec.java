package isofarm.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to start the database under test.
 *
 * @param command the command line with its placeholders; empty for SQL targets
 * @param directory the absolute working directory, against which relative paths resolve: the
 *     campaign file's directory, or the unpacked bundle
 * @param binDir the directory of a SQL server's programs; null means PATH
 * @param settings server settings of a SQL target
 * @param maxInstances the limit on simultaneous instances per worker; null means no limit
 * @param bundle the directory or archive that {@code submit} ships to the workers
 * @param nodes how many processes of the command make up one instance
 * @param cores the cores of one instance; null lets isofarm choose
 * @param faults the faults that the target promises to tolerate
 * @param jdbc null unless {@code protocol} is JDBC
 * @param limits the limits that the campaign file declares
 * @param faultTolerance the conditions under which the target tolerates {@code faults}
 */
public record TargetSpec(
    Protocol protocol,
    List<String> command,
    String directory,
    Map<String, String> env,
    @Nullable String binDir,
    Map<String, String> settings,
    Duration startTimeout,
    Duration statementTimeout,
    Duration stopTimeout,
    @Nullable Integer maxInstances,
    @Nullable String bundle,
    int nodes,
    @Nullable Integer cores,
    List<FaultType> faults,
    @Nullable JdbcSpec jdbc,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Limit, Long> limits,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = FaultTolerance.class)
        FaultTolerance faultTolerance) {
  public static final Duration DEFAULT_START_TIMEOUT = Duration.ofSeconds(60);
  public static final Duration DEFAULT_STATEMENT_TIMEOUT = Duration.ofSeconds(10);
  public static final Duration DEFAULT_STOP_TIMEOUT = Duration.ofSeconds(5);

  /** Applies the defaults of the components that earlier formats lack. */
  public TargetSpec {
    nodes = Math.max(1, nodes);
    faults = requireNonNullElse(faults, List.<FaultType>of()).stream().distinct().sorted().toList();
    limits = Map.copyOf(requireNonNullElse(limits, Map.of()));
    faultTolerance = requireNonNullElse(faultTolerance, new FaultTolerance());
  }

  /** Returns a RESP target with default settings that starts in the current directory. */
  public static TargetSpec forCommand(List<String> command) {
    return new TargetSpec(
        Protocol.RESP,
        command,
        Path.of("").toAbsolutePath().toString(),
        Map.of(),
        null,
        Map.of(),
        DEFAULT_START_TIMEOUT,
        DEFAULT_STATEMENT_TIMEOUT,
        DEFAULT_STOP_TIMEOUT,
        null,
        null,
        1,
        null,
        List.of(),
        null,
        Map.of(),
        new FaultTolerance());
  }

  /** Returns the number of a worker's slots that one instance occupies. */
  public int getCoreCount() {
    return requireNonNullElse(cores, 1);
  }

  /** Returns how many nodes may have a fault between two recoveries. */
  public int getMaxFaultyNodeCount() {
    return requireNonNullElse(faultTolerance.maxFaultyNodes(), nodes);
  }

  /** Returns the number of instances that one machine may run at once. */
  public int getMaxInstanceCount() {
    return requireNonNullElse(maxInstances, Integer.MAX_VALUE);
  }

  /** Returns this target with its bundle already unpacked in {@code newDirectory}. */
  public TargetSpec withUnpackedBundle(Path newDirectory) {
    return new TargetSpec(
        protocol,
        command,
        newDirectory.toAbsolutePath().toString(),
        env,
        binDir,
        settings,
        startTimeout,
        statementTimeout,
        stopTimeout,
        maxInstances,
        null,
        nodes,
        cores,
        faults,
        jdbc,
        limits,
        faultTolerance);
  }

  public TargetSpec withNodesAndFaults(int nodeCount, List<FaultType> faultTypes) {
    return withNodesAndFaults(nodeCount, faultTypes, faultTolerance);
  }

  public TargetSpec withNodesAndFaults(
      int nodeCount, List<FaultType> faultTypes, FaultTolerance tolerance) {
    return new TargetSpec(
        protocol,
        command,
        directory,
        env,
        binDir,
        settings,
        startTimeout,
        statementTimeout,
        stopTimeout,
        maxInstances,
        bundle,
        nodeCount,
        cores,
        faultTypes,
        jdbc,
        limits,
        tolerance);
  }
}
