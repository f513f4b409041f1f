package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shim.Feature;
import isofarm.target.BatchStep;
import isofarm.target.Driver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes a release together with those that its source has planned next, and then hands out their
 * replies one at a time. Where a batch ends therefore has no effect on the recorded run.
 */
final class BatchSender {
  /** Leaves room below the protocol's limit of 1 MiB for framing and key prefixes. */
  private static final int MAX_ARGUMENT_BYTES = 256 << 10;

  /** Not CLOSED, after which a replay would roll the transaction back. */
  private static final Reply UNANSWERED = new Reply.Failure("UNKNOWN the batch got no reply");

  private final Driver driver;
  private final StatementSource source;
  private final boolean isSupported;
  private final List<BatchStep> steps = new ArrayList<>();
  private List<Reply> replies = List.of();
  private int nextIndex;
  private boolean isUnanswered;

  BatchSender(Driver driver, StatementSource source) {
    this.driver = driver;
    this.source = source;
    isSupported = driver.getInfo().features().contains(Feature.BATCH);
  }

  /**
   * Returns the reply to {@code release}, {@link BatchStep#PENDING} if it is outstanding, or null
   * if it has not been sent or {@link #isUnanswered}.
   */
  @Nullable Reply takeReply(Release release) throws InterruptedException {
    if (!isSupported) {
      return null;
    }
    if (!hasReplies()) {
      sendBatch(new BatchStep(release.session(), release.request()));
    }
    return hasReplies() ? replies.get(nextIndex++) : null;
  }

  /** Throws if the target has already executed a next step that is not {@code release}. */
  void checkRelease(@Nullable Release release) {
    if (!hasReplies()) {
      return;
    }
    BatchStep planned = steps.get(nextIndex);
    if (release == null
        || release.session() != planned.session()
        || release.raced()
        || !release.action().equals(planned.request())) {
      throw new UnplannedReleaseException(
          "the source planned " + planned + " but released " + release);
    }
  }

  /** Returns whether the target has executed steps that the source has not released yet. */
  boolean hasReplies() {
    while (nextIndex < replies.size() && BatchStep.SKIPPED.equals(replies.get(nextIndex))) {
      nextIndex++;
    }
    return nextIndex < replies.size();
  }

  /** Returns whether the latest batch got no reply, which ends the run. */
  boolean isUnanswered() {
    return isUnanswered;
  }

  /** Returns the steps of the batch without a reply; the target may have executed any prefix. */
  List<Step> listUnansweredSteps() {
    return steps.stream()
        .map(step -> new Step(step.session(), step.request(), UNANSWERED, 0))
        .toList();
  }

  private void sendBatch(BatchStep first) throws InterruptedException {
    steps.clear();
    steps.add(first);
    if (!source.addPlannedSteps(steps)) {
      return;
    }
    int byteCount = 0;
    for (int index = 0; index < steps.size(); index++) {
      byteCount += steps.get(index).request().first().length();
      byteCount += steps.get(index).request().second().length();
      if (byteCount > MAX_ARGUMENT_BYTES) {
        steps.subList(index, steps.size()).clear();
      }
    }
    if (!steps.isEmpty()) {
      isUnanswered = true;
      List<Reply> received = driver.executeBatch(steps);
      isUnanswered = received == null;
      replies = received == null ? List.of() : received;
      nextIndex = 0;
    }
  }
}
