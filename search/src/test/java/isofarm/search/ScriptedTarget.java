package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** A target without data that asserts the client's side of the protocol and injects failures. */
final class ScriptedTarget {
  private static final Reply ABORTED = new Reply.Failure("ABORTED conflict");
  private static final List<Reply> FAILURES =
      List.of(ABORTED, new Reply.Failure("ERR failed"), Reply.CLOSED);

  private final Random random = new Random(1);
  private final int faultPercent;
  private final int lifetimeSteps;
  private final List<Release> releases = new ArrayList<>();
  private final Map<Integer, Integer> beginSteps = new HashMap<>();
  private final Map<Integer, Verb> pausedVerbs = new HashMap<>();
  private final TreeMap<Integer, Verb> blockedVerbs = new TreeMap<>();
  private final Set<Integer> yieldingSessions = new HashSet<>();
  private final Set<Integer> failedSessions = new HashSet<>();
  private final Set<Integer> usedSessions = new HashSet<>();
  private final Set<Integer> closedSessions = new HashSet<>();
  int commitCount;
  int peakOpenCount;
  int peakConnectionCount;
  int sleepMillis;
  int peakOpenCountDuringSleep;

  /** The states in which sessions were disconnected. */
  final Set<String> disconnectedStates = new HashSet<>();

  /**
   * Creates a target.
   *
   * @param faultPercent how often a statement fails, and how often one blocks
   * @param lifetimeSteps the age above which every transaction aborts
   */
  ScriptedTarget(int faultPercent, int lifetimeSteps) {
    this.faultPercent = faultPercent;
    this.lifetimeSteps = lifetimeSteps;
  }

  /** Returns the requests of the run. */
  List<Release> executeRun(StatementSource source) {
    while (true) {
      Release release = source.chooseRelease();
      if (release != null && !release.isRequest()) {
        acceptAction(release, source);
      } else if (release != null) {
        releases.add(release);
        usedSessions.add(release.session());
        peakConnectionCount =
            Math.max(peakConnectionCount, usedSessions.size() - closedSessions.size());
        Verb verb = acceptRequest(release.session(), release.request().verb());
        if (release.raced() || random.nextInt(100) < faultPercent) {
          blockedVerbs.put(release.session(), verb);
        } else {
          source.acceptReply(release.session(), computeReply(release.session(), verb));
        }
      } else if (blockedVerbs.isEmpty()) {
        assertThat(beginSteps).as("open transactions at the end").isEmpty();
        return releases;
      }
      if (!blockedVerbs.isEmpty()
          && (release == null || (!release.raced() && random.nextBoolean()))) {
        Map.Entry<Integer, Verb> blocked = blockedVerbs.pollFirstEntry();
        source.acceptReply(blocked.getKey(), computeReply(blocked.getKey(), blocked.getValue()));
      }
    }
  }

  private void acceptAction(Release release, StatementSource source) {
    if (release.action() instanceof Action.Sleep sleep) {
      sleepMillis += sleep.millis();
      peakOpenCountDuringSleep = Math.max(peakOpenCountDuringSleep, beginSteps.size());
      return;
    }
    int session = release.session();
    assertThat(closedSessions.add(session)).isTrue();
    String state = beginSteps.remove(session) == null ? "idle" : "open";
    Verb unansweredVerb = blockedVerbs.remove(session);
    if (unansweredVerb != null) {
      state = "unanswered " + unansweredVerb;
      source.acceptReply(session, Reply.CLOSED);
    }
    disconnectedStates.add(pausedVerbs.remove(session) == null ? state : "paused");
  }

  /** Returns the verb of the statement that the request starts or resumes. */
  private Verb acceptRequest(int session, Verb verb) {
    boolean needsTransaction = verb.isOperation() || verb == Verb.COMMIT;
    boolean forbidsTransaction = verb == Verb.BEGIN || verb == Verb.MAINTAIN || verb == Verb.YIELDS;
    boolean isValid =
        !closedSessions.contains(session)
            && !blockedVerbs.containsKey(session)
            && pausedVerbs.containsKey(session) == (verb == Verb.RESUME)
            && (!failedSessions.remove(session) || verb == Verb.ROLLBACK)
            && (beginSteps.containsKey(session) ? !forbidsTransaction : !needsTransaction);
    if (!isValid) {
      throw new AssertionError("step " + releases.size() + ": " + verb + " on session " + session);
    }
    return verb == Verb.RESUME ? pausedVerbs.remove(session) : verb;
  }

  private Reply computeReply(int session, Verb verb) {
    if (verb == Verb.YIELDS) {
      yieldingSessions.add(session);
      return Reply.OK;
    }
    if (yieldingSessions.contains(session) && random.nextInt(100) < 30) {
      pausedVerbs.put(session, verb);
      return new Reply.Status("YIELD " + verb);
    }
    Reply reply = chooseOutcome(session, verb);
    if (reply.equals(Reply.CLOSED)) {
      closedSessions.add(session);
    }
    if (reply.equals(FAILURES.get(1))) {
      failedSessions.add(session);
    } else if (reply instanceof Reply.Failure || verb == Verb.COMMIT || verb == Verb.ROLLBACK) {
      beginSteps.remove(session);
      commitCount += verb == Verb.COMMIT && reply.equals(Reply.OK) ? 1 : 0;
    } else if (verb == Verb.BEGIN) {
      beginSteps.put(session, releases.size());
      peakOpenCount = Math.max(peakOpenCount, beginSteps.size());
    }
    return reply;
  }

  private Reply chooseOutcome(int session, Verb verb) {
    if (verb == Verb.ROLLBACK || verb == Verb.MAINTAIN) {
      return Reply.OK;
    }
    if (releases.size() - beginSteps.getOrDefault(session, releases.size()) > lifetimeSteps) {
      return ABORTED;
    }
    if (random.nextInt(100) < faultPercent) {
      return FAILURES.get(random.nextInt(FAILURES.size()));
    }
    return verb.isRead() ? Reply.NIL : Reply.OK;
  }
}
