package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Verb;
import isofarm.target.UnknownOutcomeRates;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Collects a run's {@link UnknownOutcome}s, and adds them to the rates of its build. */
final class UnknownOutcomeLog {
  private static final long MIN_IDLE_TIMEOUT_NANOS = 100_000_000;

  /** Bounds the outcomes of a run whose texts vary in a way that masking does not remove. */
  private static final int MAX_OUTCOME_COUNT = 16;

  private final UnknownOutcomeRates rates;
  private final Map<TargetFailure, UnknownOutcome> firstOutcomes = new LinkedHashMap<>();

  /** The outcomes that a crash may still explain. */
  private final List<UnknownOutcome> unconfirmedOutcomes = new ArrayList<>();

  /** The verbs whose latest statement had an unknown outcome, so that an outage counts once. */
  private final Set<Verb> failingVerbs = EnumSet.noneOf(Verb.class);

  private final long[] answeredCounts = new long[Verb.values().length];
  private final long[] survivedIdleNanos = new long[Verb.values().length];

  UnknownOutcomeLog(UnknownOutcomeRates rates) {
    this.rates = rates;
  }

  /** Records that the valid statement of {@code session} has a known outcome. */
  void recordAnswer(Session session) {
    Verb verb = session.state.getStatementVerb();
    if (isCounted(session)) {
      rates.countStatement(verb);
    }
    if (session.mayBeStale && verb == Verb.COMMIT) {
      session.mayBeStale = session.operations.stream().noneMatch(each -> each.verb().isWrite());
    }
    failingVerbs.remove(verb);
    answeredCounts[verb.ordinal()]++;
    survivedIdleNanos[verb.ordinal()] += computeIdleNanos(session);
  }

  void recordOutcome(Session session, TargetFailure failure, boolean isClosed, int stepCount) {
    Verb verb = session.state.getStatementVerb();
    long idleNanos = isClosed ? computeIdleNanos(session) : 0;
    UnknownOutcome outcome =
        new UnknownOutcome(
            failure,
            verb,
            isClosed,
            session.stepIndex,
            stepCount,
            idleNanos < MIN_IDLE_TIMEOUT_NANOS ? 0 : TimeUnit.NANOSECONDS.toMillis(idleNanos));
    if (firstOutcomes.size() < MAX_OUTCOME_COUNT) {
      firstOutcomes.putIfAbsent(failure, outcome);
    }
    if (isCounted(session) && failingVerbs.add(verb)) {
      unconfirmedOutcomes.add(outcome);
    }
    session.mayBeStale = false;
  }

  /**
   * A statement is left out of the rates, whatever its outcome, if a fault or an idle timeout could
   * explain an unknown one.
   */
  private boolean isCounted(Session session) {
    return !session.mayBeStale && !followsLongIdleTime(session);
  }

  private static long computeIdleNanos(Session session) {
    return session.idleStartNanos == 0 ? 0 : session.releaseNanos - session.idleStartNanos;
  }

  /**
   * Returns whether an idle timeout could have expired. On a slow target every session is idle for
   * long, but a timeout exceeds the mean of the idle times that connections have survived.
   */
  private boolean followsLongIdleTime(Session session) {
    long idleNanos = computeIdleNanos(session);
    int verbIndex = session.state.getStatementVerb().ordinal();
    return idleNanos >= MIN_IDLE_TIMEOUT_NANOS
        && idleNanos >= survivedIdleNanos[verbIndex] / Math.max(1, answeredCounts[verbIndex]);
  }

  /**
   * Counts the outcomes since the previous call, and returns those whose rate is excessive. The
   * target must have passed a health check since it last closed a connection.
   */
  List<UnknownOutcome> confirmOutcomes() {
    if (unconfirmedOutcomes.isEmpty()) {
      return List.of();
    }
    List<UnknownOutcome> excessiveOutcomes = new ArrayList<>();
    for (UnknownOutcome outcome : unconfirmedOutcomes) {
      rates.countStatement(outcome.verb());
      rates.countOutcome(outcome.verb(), outcome.isClosed());
      if (rates.isExcessive(outcome.verb(), outcome.isClosed())) {
        excessiveOutcomes.add(outcome);
      }
    }
    unconfirmedOutcomes.clear();
    return excessiveOutcomes;
  }

  /** Returns the first outcome of each text. */
  List<UnknownOutcome> listOutcomes() {
    return List.copyOf(firstOutcomes.values());
  }
}
