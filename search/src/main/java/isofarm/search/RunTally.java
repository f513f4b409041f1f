package isofarm.search;

import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.run.RunEvidence;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.search.feedback.PatternCoverage;
import isofarm.target.BatchStep;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts what passes between a source and the executor, and records its coverage. */
final class RunTally implements StatementSource {
  private StatementSource source;
  private final PatternCoverage coverage;

  private static final class OpenTransaction {
    /** The verb of the last statement other than RESUME. */
    Verb lastVerb = Verb.BEGIN;

    boolean hasWritten;

    final List<Verb> effectiveVerbs = new ArrayList<>();

    void recordReply(Reply reply) {
      boolean hasData =
          reply instanceof Reply.Value
              || (reply instanceof Reply.Rows rows && !rows.keysAndValues().isEmpty());

      if (lastVerb.isWrite() ? !reply.equals(Reply.MISMATCHED) : hasData && !hasWritten) {
        effectiveVerbs.add(lastVerb);
      }
      hasWritten |= lastVerb.isWrite();
    }
  }

  private final Int2ObjectMap<OpenTransaction> openTransactions = new Int2ObjectOpenHashMap<>();
  private final long[] effectiveCounts = new long[Verb.values().length];

  private final long[] verbCounts = new long[Verb.values().length];
  private final Map<String, Long> faultCounts = new TreeMap<>();

  private @Nullable FaultState faultState;
  private boolean isFreeRunning;
  private int statementCount;
  private long operationCount;
  private long committedCount;
  private long abortedCount;
  private long rolledBackCount;
  private long unknownCount;
  private long blockedCount;

  /** The session of the last release while that has no reply and was not raced; otherwise 0. */
  private int awaitedSession;

  RunTally(StatementSource source, PatternCoverage coverage) {
    this.source = source;
    this.coverage = coverage;
  }

  /** Continues the run with the statements of {@code newSource}. */
  void replaceSource(StatementSource newSource) {
    source = newSource;
    isFreeRunning = false;
  }

  @Override
  public @Nullable Release chooseRelease() {
    Release release = source.chooseRelease();
    if (release == null) {
      return null;
    }
    if (awaitedSession != 0) {
      blockedCount++;
      coverage.recordBlocking(awaitedSession);
    }
    awaitedSession = release.raced() || !release.isRequest() ? 0 : release.session();
    if (release.isRequest()) {
      countRequest(release);
    } else if (release.action() instanceof Action.Disconnect) {
      countDisconnect(release.session());
    } else if (release.action().startsFault()
        && (!(release.action() instanceof Action.Stall)
            || (faultState != null && faultState.hasLinkTraffic()))) {
      faultCounts.merge(release.action().getName(), 1L, Long::sum);
    }
    return release;
  }

  private void countDisconnect(int session) {
    OpenTransaction transaction = openTransactions.remove(session);
    if (transaction == null) {
      return;
    }
    if (transaction.lastVerb == Verb.COMMIT) {
      unknownCount++;
    } else {
      rolledBackCount++;
    }
    coverage.recordEnd(session, false);
  }

  private void countRequest(Release release) {
    Verb verb = release.request().verb();
    statementCount++;
    operationCount += verb.isOperation() ? 1 : 0;
    verbCounts[verb.ordinal()]++;
    OpenTransaction transaction = openTransactions.get(release.session());
    if (verb == Verb.BEGIN) {
      openTransactions.put(release.session(), new OpenTransaction());
    } else if (transaction != null && verb != Verb.RESUME) {
      transaction.lastVerb = verb;
    }
    coverage.recordRequest(release.session(), release.request());
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    if (session == awaitedSession) {
      awaitedSession = 0;
    }
    OpenTransaction transaction = openTransactions.get(session);
    if (transaction != null && !Reply.isYield(reply)) {
      transaction.recordReply(reply);
      Verb verb = transaction.lastVerb;
      boolean hasFailed = reply instanceof Reply.Failure;
      if (hasFailed || verb == Verb.COMMIT || verb == Verb.ROLLBACK) {
        countOutcome(transaction, reply);
        openTransactions.remove(session);
        coverage.recordEnd(session, verb == Verb.COMMIT && !hasFailed);
      }
    }
    source.acceptReply(session, reply);
  }

  @Override
  public boolean addPlannedSteps(List<BatchStep> steps) {
    return source.addPlannedSteps(steps);
  }

  @Override
  public void acceptFaultState(FaultState state) {
    faultState = state;
    source.acceptFaultState(state);
  }

  /** Makes the run free-running until {@link #replaceSource}. */
  void setFreeRunning() {
    isFreeRunning = true;
  }

  @Override
  public boolean isFreeRunning() {
    return isFreeRunning;
  }

  @Override
  public boolean isAwaitingInput() {
    return source.isAwaitingInput();
  }

  @Override
  public void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }

  RunStatistics summarizeCounts(RunEvidence surveyed) {
    return new RunStatistics(
        statementCount,
        operationCount,
        verbCounts[Verb.BEGIN.ordinal()],
        committedCount,
        abortedCount,
        rolledBackCount,
        unknownCount,
        blockedCount,
        collectCounts(verbCounts, verb -> true),
        new RunEvidence(
                collectCounts(effectiveCounts, verb -> verb.isRead() || verb.isWrite()),
                List.of(),
                faultCounts)
            .addEvidence(surveyed));
  }

  private Map<Verb, Long> collectCounts(long[] countsByOrdinal, Predicate<Verb> filter) {
    Map<Verb, Long> counts = new EnumMap<>(Verb.class);
    for (Verb verb : Verb.values()) {
      if (verbCounts[verb.ordinal()] > 0 && filter.test(verb)) {
        counts.put(verb, countsByOrdinal[verb.ordinal()]);
      }
    }
    return counts;
  }

  private void countOutcome(OpenTransaction transaction, Reply reply) {
    Verb verb = transaction.lastVerb;
    if (verb == Verb.ROLLBACK) {
      rolledBackCount++;
    } else if (verb != Verb.COMMIT || Reply.isAborted(reply)) {
      abortedCount++;
    } else if (reply.equals(Reply.OK)) {
      committedCount++;

      transaction.effectiveVerbs.forEach(effective -> effectiveCounts[effective.ordinal()]++);
    } else {
      unknownCount++;
    }
  }
}
