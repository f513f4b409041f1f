package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.shrinker.trial.Prefetcher.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the replays of a serial search by a <em>dry run</em>, in which each replay is a miss and
 * takes no time. Most candidates are rejected, so the search then needs one round of replays for
 * each accepted one, as in C-Reduce (Regehr et al., PLDI 2012).
 */
public final class Forecast implements AutoCloseable {
  /** A dry run may repeat this many replays that the search has already made. */
  private static final int MAXIMUM_REQUEST_COUNT = 1000;

  /** A dry run predicts this many rounds, so that it need not be repeated after each replay. */
  private static final int ROUND_COUNT = 3;

  private static final Replay MISS = new Replay(List.of(), new int[0], -1, List.of(), true, "");

  /** Repeats a search on {@code evaluator}. It must not change the state of the real search. */
  public interface DryRun {
    void runSearch(ReplayEvaluator evaluator) throws InterruptedException;
  }

  /** Ends a dry run. */
  static final class EndException extends RuntimeException {
    private static final long serialVersionUID = 1;

    EndException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final Runnable onClose;
  private DryRun dryRun;

  /** The requests of the latest dry run, and the index of the one that is expected next. */
  private List<Request> requests = List.of();

  private int nextIndex;

  private boolean isStale = true;
  private boolean isTruncated;
  private @Nullable Request latest;

  Forecast(DryRun dryRun, Runnable onClose) {
    this.dryRun = dryRun;
    this.onClose = onClose;
  }

  /** Replaces the dry run, because the search has accepted a candidate. */
  public void setDryRun(DryRun newDryRun) {
    dryRun = newDryRun;
    isStale = true;
  }

  /**
   * Records a request of the real search. A dry run starts at the beginning of a pass, so the real
   * search can reach its first requests last.
   */
  void addRequest(Request request) {
    latest = request;
    int offset = getExpected().indexOf(request);
    int index = offset >= 0 ? nextIndex + offset : requests.indexOf(request);
    nextIndex = index >= 0 ? index + 1 : nextIndex;
  }

  private List<Request> getExpected() {
    return requests.subList(nextIndex, requests.size());
  }

  /** Returns the replays that follow the latest request, or all if the dry run lacks that one. */
  List<Request> listExpected(int width, Function<Replayer, ReplayEvaluator> createEvaluator)
      throws InterruptedException {
    if (isStale || (isTruncated && getExpected().size() < width)) {
      Recorder recorder = new Recorder(latest, ROUND_COUNT * width);
      try {
        dryRun.runSearch(createEvaluator.apply(recorder));
      } catch (EndException | BudgetExceededException e) {
        // The recorded requests are still a prediction.
      }
      requests = recorder.requests;
      nextIndex = recorder.nextIndex;
      isTruncated = recorder.isTruncated;
      isStale = false;
    }
    return getExpected();
  }

  @Override
  public void close() {
    onClose.run();
  }

  /** Records the requests up to {@code limit} after {@code start}. */
  private static final class Recorder implements Replayer {
    final List<Request> requests = new ArrayList<>();
    int nextIndex;
    boolean isTruncated;
    private final int limit;
    private @Nullable Request start;
    private long stepCount;

    Recorder(@Nullable Request start, int limit) {
      this.start = start;
      this.limit = limit;
    }

    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      Request request = new Request(schedule, mode);
      requests.add(request);
      stepCount += schedule.size();
      if (request.equals(start)) {
        start = null;
        nextIndex = requests.size();
        stepCount = 0;
      }
      isTruncated = start == null && requests.size() - nextIndex >= limit;
      if (isTruncated
          || requests.size() - nextIndex >= MAXIMUM_REQUEST_COUNT
          || stepCount >= ROUND_COUNT * Prefetcher.MAXIMUM_STEP_COUNT) {
        throw new EndException();
      }
      return CompletableFuture.completedFuture(MISS);
    }

    @Override
    public int getParallelism() {
      return 1;
    }
  }
}
