/**
 * Schedules the statements of external clients that speak the target protocol.
 *
 * <p>The proxy holds each client's next statement, and chooses one only when every live client has
 * a held or blocked statement. The choice therefore depends on the seed and not on timing. Clients
 * that start together are numbered by name and first statement, not by who connected first; to see
 * that statement, the proxy acknowledges a connection's first BEGIN before releasing it.
 *
 * <p>The proxy answers {@code PING}, {@code BUILD}, {@code FEATURES}, {@code TASKS}, {@code CLIENT}
 * and {@code QUIT} itself. It offers neither {@code waits} nor {@code reset}. A disconnection
 * inside a transaction is recorded as {@code ROLLBACK}. A blocked statement of a disconnected
 * client is not cancelled, because that could hide a hang. If it and another statement have waited
 * for {@code statement_timeout}, the proxy rolls back the transactions that have been idle as long,
 * and answers their next statement with {@code -ABORTED}.
 *
 * <p>{@code statement_timeout} applies while every open transaction is blocked. At Ctrl-C or the
 * time limit, the proxy rolls back idle transactions, awaits blocked statements and finishes its
 * checks before it stops the target. If the target gets the signal too, as under systemd without
 * {@code KillMode=mixed}, a run without a sighting exits with code 3.
 */
@NullMarked
package isofarm.search.proxy;

import org.jspecify.annotations.NullMarked;
