package isofarm.search;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.search.feedback.PatternCoverage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts what passes between a source and the executor, and records its coverage. */
final class RunTally implements StatementSource {
  private final StatementSource source;
  private final PatternCoverage coverage;

  /** By session with an open transaction, the verb of its last statement other than RESUME. */
  private final Int2ObjectMap<Verb> lastVerbs = new Int2ObjectOpenHashMap<>();

  private final long[] verbCounts = new long[Verb.values().length];
  private int statementCount;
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
    awaitedSession = release.raced() ? 0 : release.session();
    Verb verb = release.request().verb();
    statementCount++;
    verbCounts[verb.ordinal()]++;
    if (verb == Verb.BEGIN || (verb != Verb.RESUME && lastVerbs.containsKey(release.session()))) {
      lastVerbs.put(release.session(), verb);
    }
    coverage.recordRequest(release.session(), release.request());
    return release;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    if (session == awaitedSession) {
      awaitedSession = 0;
    }
    Verb verb = lastVerbs.get(session);
    boolean hasFailed = reply instanceof Reply.Failure;
    if (verb != null
        && !Reply.isYield(reply)
        && (hasFailed || verb == Verb.COMMIT || verb == Verb.ROLLBACK)) {
      countOutcome(verb, reply);
      lastVerbs.remove(session);
      coverage.recordEnd(session, verb == Verb.COMMIT && !hasFailed, statementCount - 1);
    }
    source.acceptReply(session, reply);
  }

  @Override
  public boolean isAwaitingInput() {
    return source.isAwaitingInput();
  }

  @Override
  public void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }

  RunStatistics summarizeCounts() {
    Map<Verb, Long> counts = new EnumMap<>(Verb.class);
    long operationCount = 0;
    for (Verb verb : Verb.values()) {
      if (verbCounts[verb.ordinal()] > 0) {
        counts.put(verb, verbCounts[verb.ordinal()]);
        operationCount += verb.isOperation() ? verbCounts[verb.ordinal()] : 0;
      }
    }
    return new RunStatistics(
        statementCount,
        operationCount,
        verbCounts[Verb.BEGIN.ordinal()],
        committedCount,
        abortedCount,
        rolledBackCount,
        unknownCount,
        blockedCount,
        counts);
  }

  private void countOutcome(Verb verb, Reply reply) {
    if (verb == Verb.ROLLBACK) {
      rolledBackCount++;
    } else if (verb != Verb.COMMIT || Reply.isAborted(reply)) {
      abortedCount++;
    } else if (reply.equals(Reply.OK)) {
      committedCount++;
    } else {
      unknownCount++;
    }
  }
}
