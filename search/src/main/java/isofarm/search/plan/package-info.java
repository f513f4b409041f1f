/**
 * Combines workloads and strategies into the stages of a run.
 *
 * <h2>Workloads</h2>
 *
 * <p>Each round omits or emphasizes features at random, since a feature that one bug needs often
 * masks another. Features that the target lacks, or that {@code disabled_features} names, are never
 * drawn.
 *
 * <ul>
 *   <li>transactions: read-only, empty, long-lived and very large ones, weaker levels, blind
 *       writes, rollbacks, lock queues, deadlocks.
 *   <li>keys: skew, an empty store, long common prefixes and suffixes, letter case, bytes above
 *       0x7f, colliding hashes.
 *   <li>values: empty to 33 KB; unchanged, restored or equal values; appends mixed with puts and
 *       deletes.
 *   <li>optional features: deletes, scans, locking reads, maintenance tasks, pause points, SQL
 *       statement forms.
 *   <li>disconnects: in a transaction, at a pause point, around the reply to {@code COMMIT}, or
 *       during a lock wait if a probe shows that the target cancels it.
 *   <li>order: if the model promises it, a reader right after a commit, on its session or another.
 * </ul>
 *
 * <p>If nearly every transaction above some age aborts, the run keeps most later ones younger.
 *
 * <h2>Tasks</h2>
 *
 * <p>Maintenance tasks mostly run while a transaction is open. Some rounds run up to five, each
 * after a commit, inside one open transaction or one paused statement. Before a third of the
 * outages, the last commits end inside a task. With {@code slow-disk} among the faults, a held sync
 * stops that task, and the schedule is exact; otherwise the commits race with it.
 *
 * <h2>Build-ups</h2>
 *
 * <p>Engines change algorithm when a structure splits, merges or overflows. Some rounds therefore
 * run during and after a <em>build-up</em>: up to 45,000 rows, deletes, versions of one key,
 * commits or operations in one transaction, 300 open transactions, or a sleep of 66 s, at most a
 * tenth of {@code duration}. Up to 40 rounds stay open across one, each stopped at a random step.
 * Sandboxed runs sleep for much longer.
 */
@NullMarked
package isofarm.search.plan;

import org.jspecify.annotations.NullMarked;
