package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Action;
import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.target.SessionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Releases one repetition of a block after another, each under its own key prefix and with every
 * transaction ended. A block's session keeps its connection until that is closed.
 */
public final class RepetitionSource implements StatementSource {
  private final Map<Integer, Connection> connectionsByBlockSession = new TreeMap<>();
  private final Map<Integer, Connection> outstandingConnections = new HashMap<>();

  /** The releases of the current repetition, with the block's sessions and keys. */
  private final List<Release> releases = new ArrayList<>();

  private ScheduleSource block = new ScheduleSource(List.of(), ReplayObserver.NONE, false);
  private KeyPrefix prefix = KeyPrefix.NONE;
  private int repetitionCount;
  private int connectionCount;
  private boolean isRacing;
  private boolean isExhausted;

  private record Connection(int session, int blockSession, SessionState state) {}

  /** Starts a repetition of {@code steps}, and returns the sessions that it uses. */
  List<Integer> startRepetition(List<Step> steps, ReplayObserver observer) {
    block = new ScheduleSource(steps, observer, false);
    block.limitToOneRace();
    prefix = KeyPrefix.forRepetition(repetitionCount++);
    releases.clear();
    isExhausted = false;
    return steps.stream()
        .filter(Step::isRequest)
        .map(step -> getConnection(step.session()).session())
        .distinct()
        .toList();
  }

  private Connection getConnection(int blockSession) {
    return connectionsByBlockSession.computeIfAbsent(
        blockSession,
        unused -> new Connection(++connectionCount, blockSession, new SessionState()));
  }

  @Override
  public @Nullable Release chooseRelease() {
    Release release = isExhausted ? null : block.chooseRelease();
    isExhausted |= release == null && !isRacing && outstandingConnections.isEmpty();
    isRacing = release != null && release.raced();
    if (release == null) {
      return isExhausted ? rollBackOpenTransaction() : null;
    }
    releases.add(release);
    return release.action().hasSession() ? translateRelease(release) : release;
  }

  private @Nullable Release rollBackOpenTransaction() {
    return connectionsByBlockSession.values().stream()
        .filter(each -> each.state().isInTransaction() && outstandingConnections.isEmpty())
        .findFirst()
        .map(each -> translateRelease(new Release(each.blockSession(), Request.ROLLBACK)))
        .orElse(null);
  }

  private Release translateRelease(Release release) {
    Connection connection = getConnection(release.session());
    if (release.isRequest()) {
      connection.state().acceptRequest(release.request());
      outstandingConnections.put(connection.session(), connection);
    } else if (release.action() instanceof Action.Disconnect) {
      connectionsByBlockSession.remove(release.session());
    }
    return new Release(connection.session(), prefix.addToAction(release.action()), release.raced());
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    Connection connection = requireNonNull(outstandingConnections.remove(session));
    connection.state().acceptReply(reply);
    if (connection.state().isClosed()) {
      connectionsByBlockSession.remove(connection.blockSession());
    }
    if (!isExhausted) {
      block.acceptReply(connection.blockSession(), reply);
    }
  }

  /** Returns {@code recorded}, the steps of this repetition, with the block's sessions and keys. */
  List<Step> restoreSteps(List<Step> recorded) {
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < Math.min(recorded.size(), releases.size()); index++) {
      Step step = recorded.get(index);
      Release release = releases.get(index);
      Reply reply = prefix.removeFromReply(step.reply());
      steps.add(
          new Step(release.session(), release.action(), reply, step.delay(), step.raced(), null));
    }
    return steps;
  }

  int[] buildSourceIndexes() {
    return block.buildSourceIndexes();
  }
}
