/**
 * Serves a transactional store over isofarm's target protocol. Implement {@link isofarm.shim.Store}
 * and {@link isofarm.shim.Transaction}, and call {@link isofarm.shim.Shim#serveStore}.
 *
 * <p>Each session has a thread of its own, which makes every call on its transactions.
 */
@NullMarked
package isofarm.shim;

import org.jspecify.annotations.NullMarked;
