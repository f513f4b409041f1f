package isofarm.execution;

import isofarm.config.Limit;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a generated workload within {@code target.limits}. An operation that would exceed one is
 * replaced by ROLLBACK, and the workload is told that it was aborted.
 */
public final class LimitGuard implements StatementSource {
  private static final Reply AVOIDED_LIMIT = new Reply.Failure("ABORTED avoided target.limits");

  private final StatementSource source;
  private final Map<Limit, Long> limits;
  private final Map<Integer, TransactionSize> sizesBySession = new HashMap<>();
  private final Set<Integer> rolledBackSessions = new HashSet<>();

  private LimitGuard(StatementSource source, Map<Limit, Long> limits) {
    this.source = source;
    this.limits = limits;
  }

  public static StatementSource guardSource(StatementSource source, Map<Limit, Long> limits) {
    return limits.isEmpty() ? source : new LimitGuard(source, limits);
  }

  @Override
  public @Nullable Release chooseRelease() {
    Release release = source.chooseRelease();
    if (release == null || !release.isRequest()) {
      return release;
    }
    if (release.request().verb() == Verb.BEGIN) {
      sizesBySession.remove(release.session());
    } else if (release.request().verb().isOperation()) {
      TransactionSize size =
          sizesBySession.computeIfAbsent(release.session(), unused -> new TransactionSize());
      size.addOperation(release.request());
      if (size.exceedsAnyLimit(limits)) {
        rolledBackSessions.add(release.session());
        return new Release(release.session(), Request.ROLLBACK, release.raced());
      }
    }
    return release;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    boolean isReplaced = !Reply.isYield(reply) && rolledBackSessions.remove(session);
    source.acceptReply(session, isReplaced && reply.equals(Reply.OK) ? AVOIDED_LIMIT : reply);
  }

  @Override
  public boolean needsReply() {
    return source.needsReply();
  }

  @Override
  public void acceptSkippedRequest(Request request) {
    source.acceptSkippedRequest(request);
  }
}
