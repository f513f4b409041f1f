/**
 * Runs target-protocol requests as SQL, on one table.
 *
 * <p>Everything in this package is common to all databases. What differs is in {@code dialect} (the
 * statements, the wait probe and the error codes) and {@code server} (the command lines).
 *
 * <p>Statements are sent as text with literals, in auto-commit mode with explicit BEGIN and COMMIT.
 * The {@code sql} of a step is therefore exactly what the server received, and no driver starts,
 * retries or ends a transaction by itself.
 */
@NullMarked
package isofarm.target.sql;

import org.jspecify.annotations.NullMarked;
