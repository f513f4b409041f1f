/**
 * The durable engine: the locking engine with a redo log, incremental checkpoints and recovery.
 *
 * <p>Each write appends a record to the log buffer, and a commit flushes that buffer before it
 * releases its locks. Checkpoint N stores the rows committed since checkpoint N-1 in {@code
 * table-N}, and starts {@code log-N} with the records of the open transactions. Creating the table
 * is the checkpoint's atomic commit point. Recovery loads the tables in order, and replays the
 * committed transactions of the newest table's log.
 */
@NullMarked
package isofarm.standin.durable;

import org.jspecify.annotations.NullMarked;
