package isofarm.execution;

import isofarm.history.step.Action;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@link StatementSource} suspend threads of a sandboxed target. A preemption is armed for
 * one step. Its thread continues at the {@link Action.ResumeThread} with the same {@code id}.
 */
public interface ThreadControl {
  void armLocation(Action.Preempt preempt);

  /** Suspends the first thread for whose hit {@code selector} returns true. */
  void armSelector(int id, Set<SiteKind> kinds, Predicate<Hit> selector);

  /** See {@link isofarm.target.Preemptor#armDrawnAccesses}. */
  void armDrawnAccesses(int id, long seed, Predicate<Hit> selector);

  /** Returns where preemption {@code id} has suspended a thread, or null if it has not. */
  @Nullable Hit findHit(int id);

  /** Returns whether the thread of preemption {@code id} is still suspended. */
  boolean isSuspended(int id);

  boolean hasSuspendedThread();
}
