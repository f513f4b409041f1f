/**
 * Schedules the statements of external clients that speak the target protocol.
 *
 * <p>The proxy holds each client's next statement, and chooses one only when every live client has
 * a held or blocked statement. The choice therefore depends on the seed and not on timing. Clients
 * that start together are numbered by name and first statement, not by who connected first; to see
 * that statement, the proxy acknowledges a connection's first BEGIN before releasing it.
 */
@NullMarked
package isofarm.search.proxy;

import org.jspecify.annotations.NullMarked;
