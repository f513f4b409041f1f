/**
 * Finds and proves isolation anomalies in histories. See docs/checking.md.
 *
 * <p>{@code snapshot-isolation} implies {@code read-atomic}, which implies {@code
 * monotonic-atomic-view}. {@code repeatable-read} is independent of all three, because a scan may
 * lack a part of a commit. An anomaly of {@code snapshot-isolation} is attributed to that model,
 * unless one of the other three is being checked. PostgreSQL's read committed satisfies {@code
 * monotonic-atomic-view}, and its repeatable read is {@code snapshot-isolation} here.
 *
 * <p>The two atomic models have no session order. They permit a locking read or a delete to find no
 * row, as SQL does after a wait for a row that was replaced. A partly visible commit is a {@code
 * read-skew}, or a {@code partial-commit} if its outcome is unknown. The rows of one scan have no
 * order in time, so {@code monotonic-atomic-view} constrains only later statements.
 *
 * <h2>Weak models</h2>
 *
 * <ul>
 *   <li>{@code read-uncommitted}: what {@code read-committed} forbids, except the classes G1a, G1b,
 *       G1c, {@code dirty-update}, {@code incompatible-order} and {@code internal}.
 *   <li>{@code strong-session-read-uncommitted}, {@code strong-read-uncommitted}: the same, and
 *       cycles of ww edges with session order, or with real-time order too.
 *   <li>{@code strong-session-read-committed}, {@code strong-read-committed}: what {@code
 *       read-committed} forbids, and cycles of ww and wr edges with those orders.
 * </ul>
 *
 * <h2>Mixed levels</h2>
 *
 * <p>A {@code BEGIN} step with a {@code model} has only that model's promises, and no session or
 * real-time order. By Adya's mixing rule, an rw edge counts only if its reader's level forbids the
 * cycle. Serializable snapshot isolation tracks no conflict with a weaker writer. Under every
 * model, a cycle that snapshot isolation allows therefore counts only if no weaker writer's version
 * may lie between the two ends of an rw edge. A delete that may have found no row is such a read.
 *
 * <h2>Invalid with either outcome</h2>
 *
 * <p>A history can be invalid whether or not an unknown transaction committed. {@code check} then
 * exits with 1 and gives a proof for each outcome.
 *
 * <p>Such an anomaly is witnessed, and never confirmed. {@code check} tries this for every unknown
 * transaction whose write was read. In a short history with at most five unknown writers, it tries
 * all their outcomes.
 *
 * <h2>Inconclusive results</h2>
 *
 * <p>Without a proof, {@code check} exits with 3 if:
 *
 * <ul>
 *   <li>there is an anomaly once a writer that follows a concurrent insert and delete has its own
 *       level. The snapshot models still excuse its write conflict on a key that is absent at its
 *       snapshot and at its commit, and {@code repeatable-read} its nil reads;
 *   <li>range deletes were omitted, and real-time order does not explain the history;
 *   <li>the absent keys that a scan has no edges for could close a cycle;
 *   <li>a search over the whole history finds no order of snapshots and commits that explains every
 *       read, whichever unknown transactions committed, or reaches its step limit. The limit grows
 *       with the history. Under {@code repeatable-read}, a delete here finds its row unless an
 *       insert is concurrent.
 * </ul>
 *
 * <h2>Completeness</h2>
 *
 * <p>The verdict is exact for the inferred graph, and equal input gives equal output. A flood of
 * write skew cannot hide a G0, a G1c or a snapshot isolation violation. These searches are bounded:
 *
 * <ul>
 *   <li>further cycles of a strongly connected component. One that shares two transactions with a
 *       simpler cycle is omitted, unless {@code check} has no other cycle of its class;
 *   <li>the absent keys of a scan that are first written after its transaction ended, to 64;
 *   <li>the deleted keys that a scan lacks, to those with a row during its transaction, unless the
 *       range has at most 4, or the scan is stale;
 *   <li>the range deletes of a key, to those near its accesses, if they cover very many keys in
 *       all;
 *   <li>forced version orders, to 64 neighboring versions of a key, and mostly to nearby
 *       transactions unless {@code check} gets a history of up to about 2,000.
 * </ul>
 *
 * <p>A verifier that shares no code with the inference checks every proof again.
 */
@NullMarked
package isofarm.checker;

import org.jspecify.annotations.NullMarked;
