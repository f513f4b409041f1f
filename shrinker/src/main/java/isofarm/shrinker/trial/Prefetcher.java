package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The replays that have started before a request for them. A request takes one only if it is equal,
 * and nothing else reads a result, so a wrong prediction costs only the time of an idle slot.
 */
final class Prefetcher {
  /** Bounds the memory of the replays that no request has taken, to about 50 MB. */
  static final int MAXIMUM_STEP_COUNT = 500_000;

  /** The arguments of {@link Replayer#replaySchedule}. */
  record Request(List<Step> steps, ReplayMode mode) {}

  private final Replayer replayer;
  private List<Request> requests = new ArrayList<>();
  private List<CompletableFuture<Replay>> results = new ArrayList<>();

  Prefetcher(Replayer replayer) {
    this.replayer = replayer;
  }

  boolean hasReplay(Request request) {
    return requests.contains(request);
  }

  /** Returns the prefetched replay of {@code request}, or else a new one. */
  CompletableFuture<Replay> takeReplay(Request request) {
    CompletableFuture<Replay> prefetched = removeReplay(request);
    if (prefetched == null) {
      return replayer.replaySchedule(request.steps(), request.mode());
    }
    replayer.requireReplay(prefetched);
    return prefetched;
  }

  private @Nullable CompletableFuture<Replay> removeReplay(Request request) {
    int index = requests.indexOf(request);
    if (index < 0) {
      return null;
    }
    requests.remove(index);
    return results.remove(index);
  }

  /** Keeps the first {@code width} unfinished ones of {@code expected} running, and no others. */
  void prefetchReplays(List<Request> expected, int width) {
    List<Request> keptRequests = new ArrayList<>();
    List<CompletableFuture<Replay>> keptResults = new ArrayList<>();
    int runningCount = 0;
    long stepCount = 0;
    for (Request request : expected) {
      stepCount += request.steps().size();
      CompletableFuture<Replay> result = removeReplay(request);
      if (result == null && runningCount < width && stepCount <= MAXIMUM_STEP_COUNT) {
        result = replayer.prefetchReplay(request.steps(), request.mode());
      }
      if (result != null) {
        runningCount += result.isDone() ? 0 : 1;
        keptRequests.add(request);
        keptResults.add(result);
      }
    }
    results.forEach(result -> result.cancel(false));
    requests = keptRequests;
    results = keptResults;
  }
}
