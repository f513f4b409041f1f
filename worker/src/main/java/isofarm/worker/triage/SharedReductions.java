package isofarm.worker.triage;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.ReducedFinding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first reductions of one worker's sandboxed sightings with faults. The most novel sightings of
 * triage are also those that the coordinator stores and leases as reduce jobs. Their reduction
 * takes seconds and is deterministic, so only one of the two runs it. Thread-safe.
 */
public final class SharedReductions {
  /** Exceeds the reduce jobs that wait in a flood. */
  private static final int MAX_REDUCTION_COUNT = 256;

  private record Key(long seed, int stepCount, String signature, List<Long> transactions) {}

  /** Oldest first. An incomplete result belongs to a running job. */
  private final Map<Key, CompletableFuture<Optional<ReducedFinding>>> resultsByKey =
      new LinkedHashMap<>();

  /** Reduces a finding, and returns nothing if it did not reproduce. */
  public interface ReduceAction {
    Optional<ReducedFinding> reduceFinding() throws InterruptedException;
  }

  /** Returns the reduction of {@code finding} that triage has made, or else runs {@code action}. */
  public Optional<ReducedFinding> reduceOnce(Finding finding, ReduceAction action)
      throws InterruptedException {
    Key key = createKey(finding.origin().seed(), finding.counterexample());
    if (key == null) {
      return action.reduceFinding();
    }
    CompletableFuture<Optional<ReducedFinding>> own = new CompletableFuture<>();
    Optional<ReducedFinding> result = addResult(key, own).getNow(Optional.empty());
    try {
      result = result.isPresent() ? result : action.reduceFinding();
      return result;
    } finally {
      if (result.isEmpty()) {
        removeResult(key, own);
      }
      own.complete(result);
    }
  }

  /**
   * Returns whether a job has reduced {@code queued} or is reducing it. If so, {@code listener}
   * receives the job's result, possibly later and on another thread.
   */
  boolean followJob(QueuedSighting queued, Consumer<Optional<ReducedFinding>> listener) {
    CompletableFuture<Optional<ReducedFinding>> result = findResult(createKey(queued));
    if (result != null) {
      var unused = result.thenAccept(listener);
    }
    return result != null;
  }

  /** Stores the reduction that triage has made of {@code queued}. */
  void addReduction(QueuedSighting queued, ReducedFinding reduced) {
    Key key = createKey(queued);
    if (key != null) {
      var unused = addResult(key, CompletableFuture.completedFuture(Optional.of(reduced)));
    }
  }

  private synchronized @Nullable CompletableFuture<Optional<ReducedFinding>> findResult(
      @Nullable Key key) {
    return resultsByKey.get(key);
  }

  /** Returns the earlier result of {@code key}, or else {@code result}. */
  private synchronized CompletableFuture<Optional<ReducedFinding>> addResult(
      Key key, CompletableFuture<Optional<ReducedFinding>> result) {
    if (resultsByKey.size() >= MAX_REDUCTION_COUNT && !resultsByKey.containsKey(key)) {
      resultsByKey.remove(resultsByKey.keySet().iterator().next());
    }
    return resultsByKey.computeIfAbsent(key, unused -> result);
  }

  private synchronized void removeResult(
      Key key, CompletableFuture<Optional<ReducedFinding>> result) {
    resultsByKey.remove(key, result);
  }

  private static @Nullable Key createKey(QueuedSighting queued) {
    return createKey(queued.run.origin().seed(), queued.getHistory());
  }

  /** Returns null if {@code history} is native or has no fault. */
  private static @Nullable Key createKey(long seed, Counterexample history) {
    List<Step> steps = history.steps();
    return SandboxSteps.findSeed(steps.subList(0, Math.min(1, steps.size()))).isPresent()
            && steps.stream().anyMatch(step -> step.action().startsFault())
        ? new Key(
            seed,
            steps.size(),
            history.failure().signature(),
            history.failure().proof().listTransactions())
        : null;
  }
}
