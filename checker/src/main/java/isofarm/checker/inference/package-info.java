/**
 * Derives dependencies and cycle-free violations from a history, one key at a time. Every edge
 * holds in each execution that could have produced the observations without a G1 anomaly, so no
 * version order is ever guessed.
 *
 * <p>The checker assumes that the database starts empty. No version order is guessed. A key whose
 * writes all append distinct elements is a list; any other key is a register.
 *
 * <ul>
 *   <li>a read returns a write, or a list contains it: wr.
 *   <li>a list has one append before another, or has one and lacks another: ww.
 *   <li>a list lacks a committed append: rw.
 *   <li>a register read returns a value, and another transaction reads that value and then writes
 *       the key: rw.
 *   <li>a register read returns nil, and no other transaction may have left the key deleted: rw to
 *       every committed writer.
 *   <li>with real-time order, a nil read follows or overlaps a write, and each delete precedes or
 *       follows both: rw to that writer.
 *   <li>a scan lacks a key, under either condition: predicate rw.
 * </ul>
 *
 * <ul>
 *   <li><b>Repeated values and mixed writes.</b> A register read gives edges only if exactly one
 *       transaction may have committed its value, by a put of it or by appends that it ends with.
 *       Other reads get the exact check, and {@code check} exits with 3 unless the order that it
 *       found reproduces them.
 *   <li><b>Own appends</b> at the end of a list are removed before it is compared, since a database
 *       may apply them at commit.
 *   <li><b>Locking reads</b> are reads. Only the isolation level is a promise.
 *   <li><b>Deletes</b> are writes, except that deleting an absent key may do nothing, as in SQL. It
 *       then causes no write conflict, and at {@code read-committed} and {@code repeatable-read}
 *       the transaction may go on to read a concurrent insert. Below {@code repeatable-read} and
 *       {@code snapshot-isolation}, another transaction may even have deleted a row that was just
 *       read, so such a delete backs no edge. A {@code DELETE} or {@code PUT} that replies {@code
 *       +OK 0 rows} wrote nothing: it is a scan that lacks the key, or a read of the value. {@code
 *       +OK 1 row} says that the delete found a row. After it, a writer of the key that began
 *       before that row was inserted has only the promises of {@code read-committed}. Under a
 *       serializable model, that needs a weaker writer of the key.
 *   <li><b>Unknown outcomes.</b> A transaction whose commit was not acknowledged may have committed
 *       at any later time, or never. In a campaign it is never a vertex of a cycle. Its reads are
 *       ignored, and reading its writes is no anomaly. Its list elements still order the elements
 *       around them, and its deletes explain nil reads.
 * </ul>
 */
@NullMarked
package isofarm.checker.inference;

import org.jspecify.annotations.NullMarked;
