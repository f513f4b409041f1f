/**
 * Runs target-protocol requests as SQL, on one table.
 *
 * <p>Everything in this package is common to all databases. What differs is in {@code dialect} (the
 * statements, the wait probe and the error codes) and {@code server} (the command lines).
 *
 * <p>Statements are sent as text with literals, in auto-commit mode with explicit BEGIN and COMMIT.
 * The {@code sql} of a step is therefore exactly what the server received, and no driver starts,
 * retries or ends a transaction by itself.
 *
 * <p>The seed chooses each step's {@code form}: 10 times an access path, plus a variant. Shrinking
 * resets what a case does not need.
 *
 * <ul>
 *   <li>paths. All: key, range, sequential scan. PostgreSQL: secondary, covering, hash, GIN and
 *       GiST index; bitmap, array and parallel scan. MySQL, MariaDB: secondary and unique index.
 *   <li>reads. All: join, backward scan. PostgreSQL: cursor, TID scan, savepoint, four lock modes.
 *       MySQL, MariaDB: shared locks.
 *   <li>writes. All: upsert, update then insert. PostgreSQL: {@code MERGE}, savepoints, delete then
 *       insert. MySQL, MariaDB: {@code REPLACE}, savepoints, delete then insert.
 *   <li>{@code BEGIN}. PostgreSQL: {@code READ ONLY}, {@code DEFERRABLE}. MySQL, MariaDB: {@code
 *       READ ONLY}, {@code WITH CONSISTENT SNAPSHOT}.
 * </ul>
 *
 * <p>A run creates its indexes in leading {@code MAINTAIN} steps. PostgreSQL also has the task
 * {@code vacuum}, and a pause point between {@code PREPARE TRANSACTION} and {@code COMMIT
 * PREPARED}.
 *
 * <p>One run in eight also rebuilds the table or its indexes while transactions are open:
 *
 * <ul>
 *   <li>{@code rebuild-table}. PostgreSQL: {@code VACUUM FULL}. MySQL, MariaDB: {@code ALTER TABLE
 *       ... FORCE, ALGORITHM = INPLACE, LOCK = NONE}; a transaction with an older snapshot aborts.
 *   <li>{@code reindex}. PostgreSQL: {@code REINDEX TABLE CONCURRENTLY}, from version 12.
 * </ul>
 *
 * <p>A {@code DELETE} of no row, and an InnoDB update to the current value, reply {@code +OK 0
 * rows} and are checked as reads. If a point read returns several rows, their values are joined
 * with {@code | }, which the checker reports as a value that nobody wrote.
 *
 * <h2>Waits, deadlocks and errors</h2>
 *
 * <ul>
 *   <li>PostgreSQL. Wait probe: {@code pg_blocking_pids}. Deadlock victim: the statement that
 *       closed the cycle; isofarm cancels it, because the server's choice depends on timers.
 *   <li>MySQL. Wait probe: {@code performance_schema.data_lock_waits}; timeouts if {@code
 *       performance_schema} is off. Deadlock victim: chosen by the server.
 *   <li>MariaDB. Wait probe: {@code SHOW ENGINE INNODB STATUS}. Deadlock victim: chosen by the
 *       server.
 *   <li>H2. Wait probe: {@code information_schema.sessions}. Deadlock victim: chosen by the server.
 * </ul>
 *
 * <p>Lock timeouts are set to one day, or to one second if {@code innodb_deadlock_detect} is off.
 * After any error the adapter sends {@code ROLLBACK}, so a transaction never commits in part.
 *
 * <ul>
 *   <li>serialization failure, deadlock, duplicate key, lock or statement timeout, full lock table:
 *       {@code -ABORTED} with the SQLSTATE and message.
 *   <li>any other error: {@code -ERR}, a failure of the target.
 *   <li>a timeout of {@code COMMIT PREPARED}: {@code +OK} or {@code -ABORTED}, by whether the
 *       transaction is still prepared.
 *   <li>the {@code ROLLBACK} fails too, or another {@code COMMIT} is cancelled: {@code -CLOSED};
 *       the outcome of a {@code COMMIT} is then unknown.
 * </ul>
 *
 * <p>When several waiters wake at once, the server decides their order, so a long run can diverge
 * on replay.
 */
@NullMarked
package isofarm.target.sql;

import org.jspecify.annotations.NullMarked;
