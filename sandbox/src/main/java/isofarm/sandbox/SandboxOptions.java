package isofarm.sandbox;

import isofarm.sandbox.namespace.PrivateMounts;
import isofarm.sandbox.spin.EndlessLoops;
import isofarm.sandbox.spin.YieldPoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of an execution, besides the calls of its {@link Sandbox}.
 *
 * @param cpuCount the number of processors that programs see, from 1 to 64
 * @param mounts for a guest path below /tmp, /var/tmp or /dev/shm, the host path that it shows
 * @param usesHardwareTraps whether the processor traps rdtsc and cpuid also in generated code and
 *     in code without an unwind table. It is off because it makes every stop two to three times as
 *     slow in a virtual machine. Turn it on if runs differ without it; see
 *     journal/sandbox-instructions.md.
 * @param traceFile receives a line for each event, to find where two runs diverge
 */
public record SandboxOptions(
    long seed,
    int cpuCount,
    Set<YieldPoint> yieldPoints,
    Map<Path, Path> mounts,
    boolean usesHardwareTraps,
    @Nullable Path traceFile,
    EndlessLoops endlessLoops) {
  public SandboxOptions {
    if (cpuCount < 1 || cpuCount > Long.SIZE) {
      throw new IllegalArgumentException("cpuCount must be from 1 to 64, but is " + cpuCount);
    }
    for (Path guestPath : mounts.keySet()) {
      if (!PrivateMounts.isHidden(guestPath)) {
        throw new IllegalArgumentException(
            "the guest path " + guestPath + " is not below /tmp, /var/tmp or /dev/shm");
      }
    }
    yieldPoints = Collections.unmodifiableSet(new TreeSet<>(yieldPoints));
    mounts = Map.copyOf(mounts);
  }

  public static SandboxOptions ofSeed(long seed) {
    return new SandboxOptions(seed, 1, Set.of(), Map.of(), false, null, EndlessLoops.UNTESTED);
  }

  public SandboxOptions withCpuCount(int cpuCount) {
    return new SandboxOptions(
        seed, cpuCount, yieldPoints, mounts, usesHardwareTraps, traceFile, endlessLoops);
  }

  /** Adds {@code points} to the yield points. */
  public SandboxOptions withYieldPoints(Set<YieldPoint> points) {
    Set<YieldPoint> union = new HashSet<>(yieldPoints);
    union.addAll(points);
    return new SandboxOptions(
        seed, cpuCount, union, mounts, usesHardwareTraps, traceFile, endlessLoops);
  }

  /** Shows the host's file or directory {@code hostPath} at {@code guestPath}. */
  public SandboxOptions withMount(Path hostPath, Path guestPath) {
    Map<Path, Path> union = new HashMap<>(mounts);
    union.put(guestPath.normalize(), hostPath.toAbsolutePath());
    return new SandboxOptions(
        seed, cpuCount, yieldPoints, union, usesHardwareTraps, traceFile, endlessLoops);
  }

  /** Keeps those of {@code hostPaths} visible that a private directory would hide. */
  public SandboxOptions withSharedPaths(List<Path> hostPaths) {
    SandboxOptions options = this;
    for (Path path : hostPaths) {
      Path absolutePath = path.toAbsolutePath().normalize();
      if (PrivateMounts.isHidden(absolutePath) && Files.exists(absolutePath)) {
        options = options.withMount(absolutePath, absolutePath);
      }
    }
    return options;
  }

  public SandboxOptions withHardwareTraps() {
    return new SandboxOptions(seed, cpuCount, yieldPoints, mounts, true, traceFile, endlessLoops);
  }

  public SandboxOptions withEndlessLoops(EndlessLoops loops) {
    return new SandboxOptions(
        seed, cpuCount, yieldPoints, mounts, usesHardwareTraps, traceFile, loops);
  }

  public SandboxOptions withTraceFile(Path traceFile) {
    return new SandboxOptions(
        seed, cpuCount, yieldPoints, mounts, usesHardwareTraps, traceFile, endlessLoops);
  }
}
