package isofarm.execution;

import static java.util.Objects.requireNonNullElse;

import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.ErrorTexts;
import isofarm.target.Instance;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the errors of valid statements, other than aborts, and collects the distinct ones in the
 * order of their first occurrence.
 */
final class ErrorReplyLog {
  /** Bounds the failures of a run whose error texts vary in a way that masking does not remove. */
  private static final int MAX_FAILURE_COUNT = 16;

  private static final int MAX_CODE_COUNT = 3;

  private final Map<TargetFailure, Integer> stepCountsByFailure = new LinkedHashMap<>();

  /** A target may refuse an isolation level, unless it has accepted that level before. */
  private final Set<String> acceptedLevels = new HashSet<>();

  /** By level, its first refusal. That is a failure if the target later accepts the level. */
  private final Map<String, TargetFailure> refusalsByLevel = new HashMap<>();

  private final UnknownOutcomeLog unknownOutcomes;
  private final Map<String, Long> countsByText = new TreeMap<>();
  private final Map<String, Set<String>> codedTextsByTemplate = new TreeMap<>();

  /** The unknown commits that name an undeclared limit. A rare one is tolerated like any other. */
  private final Map<TargetFailure, String> limitTextsByOutcome = new HashMap<>();

  private final Set<TargetFailure> failuresWithinLimits = new HashSet<>();
  private final Map<TargetFailure, DelayedFailure> delayedErrors = new LinkedHashMap<>();
  private final Instance instance;
  private final LimitCheck limits;
  private final @Nullable Preemptions preemptions;
  private @Nullable String undeclaredLimit;

  ErrorReplyLog(Instance instance, LimitCheck limits, @Nullable Preemptions preemptions) {
    this.instance = instance;
    this.limits = limits;
    this.preemptions = preemptions;
    unknownOutcomes = new UnknownOutcomeLog(instance.getUnknownOutcomeRates());
  }

  void recordReply(Session session, Reply reply, int stepCount) {
    Verb verb = session.state.getStatementVerb();
    if (verb == Verb.BEGIN && !(reply instanceof Reply.Failure)) {
      acceptedLevels.add(session.statement.first());
      TargetFailure refusal = refusalsByLevel.remove(session.statement.first());
      if (refusal != null) {
        instance.checkDiskSpace();
        instance.checkInterruptions();
        addFailure(refusal, stepCount);
      }
    }
    if (!session.isRequestValid) {
      return;
    }
    boolean isDisrupted = session.isKilled || session.overlapsFault;
    if (!(reply instanceof Reply.Failure error) || Reply.isAborted(error)) {
      if (!isDisrupted && !session.isClosedByClient && !session.followsLongSleep()) {
        unknownOutcomes.recordAnswer(session);
      }
    } else if (isDisrupted) {
      instance.getExcuses().countExcuse(Excuse.ERROR_DURING_FAULT);
    } else if (!session.isClosedByClient) {
      classifyError(session, error, stepCount);
    }
  }

  private void classifyError(Session session, Reply.Failure error, int stepCount) {
    Verb verb = session.state.getStatementVerb();
    Excuse delay = findDelay(session, error, stepCount);
    if (verb == Verb.BEGIN && !acceptedLevels.contains(session.statement.first())) {
      instance.getExcuses().countExcuse(Excuse.REFUSED_LEVEL);
      if (delay == null
          && !isTransactionOutcome(verb, error)
          && !limits.explainsError(session, error.text())) {
        refusalsByLevel.putIfAbsent(
            session.statement.first(), createErrorReply(maskText(session, error)));
      }
    } else if (delay == null) {
      recordError(session, error, stepCount);
    } else if (isTransactionOutcome(verb, error)
        || preemptions == null
        || !preemptions.overlapsSuspension(session)
        || !addDelayedError(session, error, delay, stepCount)) {
      instance.getExcuses().countExcuse(delay);
    }
  }

  /** Returns the delay by isofarm after which a correct target may give {@code error}. */
  private @Nullable Excuse findDelay(Session session, Reply.Failure error, int stepCount) {
    if (preemptions != null
        && (error.equals(Reply.CLOSED)
            ? preemptions.delaysStatement(session)
            : Reply.isUnknown(error)
                ? preemptions.overlapsSuspension(session)
                : preemptions.delaysTransaction(session, stepCount))) {
      return Excuse.ERROR_DURING_SUSPENSION;
    }
    return session.followsLongSleep() ? Excuse.ERROR_AFTER_SLEEP : null;
  }

  /** Returns whether {@code error} is the first of its text, which a control will examine. */
  private boolean addDelayedError(
      Session session, Reply.Failure error, Excuse delay, int stepCount) {
    TargetFailure failure = createErrorReply(maskText(session, error));
    return delayedErrors.size() < MAX_FAILURE_COUNT
        && !limits.explainsError(session, error.text())
        && delayedErrors.putIfAbsent(
                failure, new DelayedFailure(failure, delay, session.number, stepCount))
            == null;
  }

  /** Returns the first delayed error of each text that has not also occurred without a delay. */
  List<DelayedFailure> listDelayedErrors() {
    return delayedErrors.values().stream()
        .filter(delayed -> !stepCountsByFailure.containsKey(delayed.failure()))
        .toList();
  }

  private static TargetFailure createErrorReply(String text) {
    return new TargetFailure.ErrorReply("the target answered a valid statement with -" + text);
  }

  private void recordError(Session session, Reply.Failure error, int stepCount) {
    Verb verb = session.state.getStatementVerb();
    // A text omits the verb, because one defect often fails several kinds of statement. A closed
    // connection has nothing else to tell two defects apart; groups ignore only upper-case verbs.
    boolean isClosed = error.equals(Reply.CLOSED);
    String text = isClosed ? "CLOSED at " + verb : maskText(session, error);
    if (countsByText.size() < RunStatistics.MAX_ERROR_TEXT_COUNT
        || countsByText.containsKey(text)) {
      countsByText.merge(text, 1L, Long::sum);
    }
    TargetFailure failure =
        isClosed ? TargetFailure.ErrorReply.forClosedConnection(verb) : createErrorReply(text);
    if (stepCountsByFailure.size() >= MAX_FAILURE_COUNT) {
      return;
    }
    boolean isNew = !stepCountsByFailure.containsKey(failure);
    boolean isOutcome = isTransactionOutcome(verb, error);
    if (isNew && limits.explainsError(session, error.text())) {
      if (verb == Verb.BEGIN || limits.hasDeclaredSizes()) {
        instance.getExcuses().countExcuse(Excuse.ERROR_BEYOND_LIMIT);
        return;
      }
      if (!isOutcome) {
        undeclaredLimit = requireNonNullElse(undeclaredLimit, text);
        return;
      }
      limitTextsByOutcome.put(failure, text);
    } else if (isNew) {
      instance.checkDiskSpace();
      failuresWithinLimits.add(failure);
    }
    if (isOutcome) {
      if (isNew) {
        instance.getExcuses().countExcuse(Excuse.RARE_UNKNOWN_OUTCOME);
      }
      unknownOutcomes.recordOutcome(session, failure, isClosed, stepCount);
    } else if (isNew) {
      instance.checkInterruptions();
      addFailure(failure, stepCount);
    }
  }

  /** Adds the failures of {@link UnknownOutcomeLog#confirmOutcomes}. */
  void confirmUnknownOutcomes() {
    for (UnknownOutcome outcome : unknownOutcomes.confirmOutcomes()) {
      if (!stepCountsByFailure.containsKey(outcome.failure())) {
        instance.checkInterruptions();
        addFailure(outcome.failure(), outcome.stepCount());
      }
    }
  }

  /**
   * What looks like a code may be a transaction's id. It is masked once it has taken several
   * values, and in an unknown outcome, which is a failure only if its text recurs. The codes of
   * correct refusals do not count.
   */
  private String maskText(Session session, Reply.Failure error) {
    String text = ErrorTexts.maskValues(error.text(), session.statement.first());
    String template = ErrorTexts.maskFailureCodes(text);
    if (text.equals(template) || isTransactionOutcome(session.state.getStatementVerb(), error)) {
      return template;
    } else if (limits.explainsError(session, error.text())) {
      return text;
    }
    Set<String> texts = codedTextsByTemplate.computeIfAbsent(template, unused -> new HashSet<>());
    if (texts.size() <= MAX_CODE_COUNT) {
      texts.add(text);
    }
    if (texts.size() <= MAX_CODE_COUNT) {
      return text;
    }
    stepCountsByFailure
        .keySet()
        .removeIf(failure -> texts.stream().anyMatch(failure.cause()::endsWith));
    return template;
  }

  void addFailure(TargetFailure failure, int stepCount) {
    String limitText = limitTextsByOutcome.get(failure);
    if (limitText == null || failuresWithinLimits.contains(failure)) {
      stepCountsByFailure.putIfAbsent(failure, stepCount);
    } else {
      undeclaredLimit = requireNonNullElse(undeclaredLimit, limitText);
    }
  }

  List<UnknownOutcome> listUnknownOutcomes() {
    return unknownOutcomes.listOutcomes();
  }

  /**
   * A dying process can close a connection and still answer the next health check. The failures of
   * the first {@code keptStepCount} steps stay.
   */
  void removeClosedConnections(int keptStepCount) {
    unknownOutcomes.listOutcomes().stream()
        .filter(UnknownOutcome::isClosed)
        .map(UnknownOutcome::failure)
        .filter(failure -> stepCountsByFailure.getOrDefault(failure, 0) > keptStepCount)
        .forEach(stepCountsByFailure::remove);
  }

  @Nullable String getUndeclaredLimit() {
    return undeclaredLimit;
  }

  Map<String, Long> copyCountsByText() {
    return new TreeMap<>(countsByText);
  }

  /**
   * Returns whether {@code error} is one of the ways in which a correct target ends a transaction.
   */
  static boolean isTransactionOutcome(Verb verb, Reply.Failure error) {
    return Reply.isAborted(error)
        || error.equals(Reply.CLOSED)
        || (verb == Verb.COMMIT && Reply.isUnknown(error));
  }

  Map<TargetFailure, Integer> copyStepCountsByFailure() {
    return new LinkedHashMap<>(stepCountsByFailure);
  }
}
