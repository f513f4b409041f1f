package isofarm.target.routing;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import org.jspecify.annotations.Nullable;

/**
 * A SCAN with a limit, against which the target also counts the hidden rows of a {@link
 * RecoveryProbe}. A reply with fewer rows than the limit claims that the range has no others, so
 * the scan is repeated with twice the limit until enough rows remain.
 */
final class LimitedScan {
  private final Request request;
  private final ScanOptions options;
  private int sentLimit;

  LimitedScan(Request request) {
    this.request = request;
    options = request.getScanOptions();
    sentLimit = options.limit();
  }

  /** Returns the next request, or null if {@code visibleReply} is the result. */
  @Nullable Request createRepetition(Reply reply, Reply visibleReply) {
    if (countRows(reply) < sentLimit || countRows(visibleReply) >= options.limit()) {
      return null;
    }
    sentLimit *= 2;
    return request.withScanOptions(new ScanOptions(options.isReverse(), sentLimit));
  }

  /**
   * Applies the original limit after a repetition. Otherwise, a surplus row is the target's bug.
   */
  Reply truncateRows(Reply visibleReply) {
    return sentLimit > options.limit()
            && visibleReply instanceof Reply.Rows rows
            && countRows(rows) > options.limit()
        ? new Reply.Rows(rows.keysAndValues().subList(0, 2 * options.limit()))
        : visibleReply;
  }

  private static int countRows(Reply reply) {
    return reply instanceof Reply.Rows rows ? rows.keysAndValues().size() / 2 : 0;
  }
}
