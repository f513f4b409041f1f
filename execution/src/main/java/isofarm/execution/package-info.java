/**
 * Releases statements one at a time and waits for quiescence after each.
 *
 * <h2>Quiescence with {@code waits}</h2>
 *
 * <p>The target is quiescent when one {@code WAITS} probe lists every unanswered statement and
 * shows no cycle among them. Any reply calls for a new probe, since it may have woken a waiter.
 * Timing decides only when to probe, so one seed gives one schedule on a busy machine too, provided
 * that the target's replies depend only on the order of requests. Lock timeouts and other timers in
 * the target break that.
 *
 * <ul>
 *   <li>a statement neither replies nor is listed: keeps probing; after {@code statement_timeout}
 *       the run ends as a hang.
 *   <li>a wait-for cycle: waits until the target aborts a victim, by detection or by lock timeout;
 *       a SQL adapter may cancel the last waiter itself.
 *   <li>a cycle that outlasts {@code statement_timeout}: closes the last waiter's connection, and
 *       does so sooner for the rest of the run.
 * </ul>
 *
 * <h2>Quiescence without {@code waits}</h2>
 *
 * <p>A statement counts as blocked if it has no reply within an adaptive timeout, even after the
 * target has answered a {@code PING}. If {@code PING}s never overtake other statements, one {@code
 * PING} replaces the timeout. A statement that no other open transaction could block gets the whole
 * {@code statement_timeout}. A replay reads from the recording which replies are due, and waits
 * longer for those.
 *
 * <p>A target that never blocks loses nothing. On one that does, a wrong guess changes the
 * interleaving but cannot cause a false alarm, and throughput is lower.
 *
 * <p>Once a target has ended a deadlock only by a timeout, or has granted a lock out of order,
 * generated workloads mostly avoid deadlocks, or second waiters for a key, for the rest of the run.
 * Replays and external clients are never changed.
 *
 * <h2>Batches</h2>
 *
 * <p>On a target with {@code batch}, the generator plans ahead until a statement may block, pause
 * or wake another. A seed gives the same run whether those statements travel together or singly, as
 * they do for one seed in 64 and with {@code disabled_features: [batch]}. Shrinking trials use
 * batches; labels, {@code replay}, races and campaigns with faults do not. If the target crashes in
 * a batch, each of its steps is recorded as {@code -UNKNOWN}.
 *
 * <h2>Target failures</h2>
 *
 * <ul>
 *   <li>{@code crash}. Cause: the process exited, or refuses connections. The run: ends.
 *   <li>{@code crash}. Cause: a sanitizer printed a report. The run: continues if the process does.
 *   <li>{@code hang}. Cause: a request that waits for no lock exceeded {@code statement_timeout},
 *       and isofarm was not suspended meanwhile. The run: ends.
 *   <li>{@code error-reply}. Cause: a reply is malformed, unsolicited or of the wrong type, or the
 *       run's replies with over 1 KiB and more than was written exceed 1 MiB in total. The run:
 *       ends.
 *   <li>{@code error-reply}. Cause: a valid statement got an error other than {@code -ABORTED} or a
 *       commit's {@code -UNKNOWN}. The run: continues.
 *   <li>{@code error-reply}. Cause: a commit got {@code -UNKNOWN}, or the target closed the
 *       connection at a statement, too often. The run: continues.
 * </ul>
 *
 * <p>The steps so far are checked in either case. Errors are the same failure if their texts are
 * equal after quoted keys and values, paths and words with digits are replaced by {@code ?}. Quoted
 * messages and error codes are kept: a number or SQLSTATE that starts the text, a number after a
 * word such as {@code code} or {@code errno}, and codes such as {@code ORA-00600}. The case has the
 * full text. Up to three words that differ in every fresh replay, such as a process id, become
 * {@code {any}} in the signature of a case. The number in a text such as {@code failed (1234)}
 * becomes {@code ?} if earlier transactions or connections change it, or if it takes over three
 * values in a run or a reduction.
 *
 * <p>These are not failures:
 *
 * <ul>
 *   <li>a rare {@code -UNKNOWN} or closed connection (the reply {@code -CLOSED}), or an idle
 *       timeout: at {@code COMMIT}, an unknown outcome.
 *   <li>an error beyond the target's limits: the transaction is rolled back.
 *   <li>unavailability that a fault explains: none.
 *   <li>a crash, hang or error after the instance's disk was measured to be full: the run is
 *       inconclusive, and its seed runs again.
 * </ul>
 *
 * <p>The report counts the errors and unknown outcomes outside faults by their text, whether or not
 * they are failures.
 *
 * <h2>Closed connections and unknown commits</h2>
 *
 * <p>Each worker counts these outcomes over all of its runs of a build, leaving out those that a
 * fault, a limit, a crash or an idle timeout explains. They are a failure once the counts show,
 * beyond chance, that one of these holds:
 *
 * <ul>
 *   <li>Over 1% of the statements of one command close their connection.
 *   <li>Over 0.01% do, and that is more than three times the rate of another command.
 *   <li>Over 10% of the commits get {@code -UNKNOWN}.
 *   <li>The outcome belongs to one step. After a run, the 200 steps before it are repeated on new
 *       keys, and it recurs in most repetitions.
 * </ul>
 *
 * <p>If the failure strikes at random, its case is one transaction with the number of repetitions
 * that makes it reliable.
 *
 * <h2>What a fault explains</h2>
 *
 * <p>The target is <em>disrupted</em> from the start of a fault until all faults have ended and an
 * {@code await-recovery} step has succeeded for every node. That step repeats a probe until it
 * commits.
 *
 * <ul>
 *   <li>an error or a closed connection in a transaction that overlaps a disruption: no failure; at
 *       {@code COMMIT}, an unknown outcome.
 *   <li>no reply in such a transaction: blocked, once all processes are idle; {@code -CLOSED} if
 *       nothing else can run for a quarter of {@code statement_timeout}.
 *   <li>after recovery, a node answers one error for each of its peers: no failure, since its
 *       connections may be stale, unless the node has just restarted.
 *   <li>after recovery, a session gets one closed connection or {@code -UNKNOWN} up to its first
 *       commit of writes: no failure, for the same reason.
 *   <li>a connection is refused or unanswered during a disruption: no failure; the session gets
 *       {@code -CLOSED}.
 *   <li>a live node begins to refuse connections within the timeout of a recovery after one: no
 *       failure if it accepts them again within as long; otherwise {@code crash}.
 *   <li>a node exits soon after a pause of at least 100 ms, as one with a lease or a watchdog does:
 *       a {@code crash} whose cause says so, unless it has a memory fault.
 *   <li>a node exits by itself otherwise, also during a restart: {@code crash}; an inconclusive run
 *       if it was not yet ready and another socket had one of its TCP ports. A restart that newly
 *       logs "Address already in use" with one of them is repeated once.
 *   <li>no fault is active, and a restarted node is not ready within {@code start_timeout}: {@code
 *       hang}.
 *   <li>no fault is active, and no probe commits within six times {@code statement_timeout}, or
 *       {@code start_timeout} if that is shorter: {@code hang}.
 *   <li>{@code await-recovery} follows a failed transaction, and one of its operations, repeated
 *       alone, is refused for as long: {@code hang}, unless a limit explains it.
 *   <li>a {@code COMMIT} after a recovery is aborted, and at the end of the run no write of one of
 *       its older keys commits for as long: {@code hang}.
 * </ul>
 *
 * <h2>Limits of the target</h2>
 *
 * <p>Ordinary rounds roll a transaction back before a request that would exceed a limit. A scan, a
 * growing list, a transaction's age, and the keys of races, audits and repeated unknown outcomes
 * can still exceed one. Any error is then a correct refusal, but a crash, a hang or a wrong result
 * is a failure.
 *
 * <p>If no size or time is declared, isofarm cannot tell whether an error such as {@code
 * transaction too large} is a correct refusal or a defect. In a large transaction, an error that
 * names a limit therefore gives exit code 2, unless the campaign finds a failure. Declare the
 * limit, or, if your database has none, declare a very high one. A transaction is large if it has
 * over 24 operations, a key over 32 bytes, a value over 64 bytes, a scan over 24 rows or an age
 * over 1 s. A refusal with {@code -ABORTED} needs no declaration, and neither does a rare {@code
 * -UNKNOWN}.
 */
@NullMarked
package isofarm.execution;

import org.jspecify.annotations.NullMarked;
