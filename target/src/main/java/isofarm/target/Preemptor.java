package isofarm.target;

import isofarm.history.step.SourceFrame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.Preemption;
import isofarm.sandbox.preempt.SiteKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Suspends threads of a sandboxed target. Any number of preemptions may exist at once, and an armed
 * one stays armed across restarts of its node.
 *
 * <p>Only a suspension changes the execution and its trace hash. So {@link #armLocation} with the
 * {@link Hit} that {@link #armSelector} has chosen, at the same step, repeats the run exactly.
 */
public interface Preemptor {
  /**
   * Suspends the first thread of {@code node} for whose hit {@code selector} returns true. A
   * selector that always returns false observes the hits.
   *
   * @param node 0 for every node
   * @param selector runs on the sandbox's thread while the caller waits; it must not use the target
   * @param maxDuration the virtual time after which the suspended thread continues by itself
   */
  Preemption armSelector(
      int node, Set<SiteKind> kinds, Predicate<Hit> selector, Duration maxDuration);

  /**
   * Like {@link #armSelector}, for a few plain accesses of native code that {@code seed} draws from
   * those known to race. It costs far fewer stops.
   */
  Preemption armDrawnAccesses(int node, long seed, Predicate<Hit> selector, Duration maxDuration);

  /**
   * Suspends the thread of {@code node} that makes hit number {@code hitCount} of {@code location},
   * counted from 1 and from now. A location of another build is never reached.
   */
  Preemption armLocation(int node, String location, int hitCount, Duration maxDuration);

  /** Whether the code may have breakpoints, because a preemption has been armed. */
  boolean hasBreakpoints();

  /**
   * Makes later selectors learn from every plain access, which only a short schedule can afford.
   */
  void sampleAllAccesses();

  /**
   * Makes a JVM record the callers of its hits, which changes the execution.
   *
   * @return for a selector, the frames of the offered hit that {@link #describeLocation} lacks
   */
  Supplier<List<SourceFrame>> recordCallers();

  /** Whether {@code location} names only code that this instance has loaded. */
  boolean isOwnLocation(String location);

  /**
   * Returns the frames, the innermost first; none unless {@link #isOwnLocation}. It works after a
   * crash, and all instances of a build share the results.
   */
  List<SourceFrame> describeLocation(String location);
}
