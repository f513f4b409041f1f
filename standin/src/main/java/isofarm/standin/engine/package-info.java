/**
 * What all engines share: statements, replies, transactions, the lock table and the bug catalog.
 *
 * <p>Engines are single-threaded and do no I/O. A statement that blocks or pauses returns, and is
 * later executed again from its start, so every step before such a return is idempotent. Keys and
 * values are ISO-8859-1 strings: one character per byte, which makes string order bytewise.
 */
@NullMarked
package isofarm.standin.engine;

import org.jspecify.annotations.NullMarked;
