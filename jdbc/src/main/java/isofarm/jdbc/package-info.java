/**
 * Serves any JDBC database over the target protocol. It runs in a process of its own, so that an
 * embedded engine cannot crash or hang a worker.
 */
@NullMarked
package isofarm.jdbc;

import org.jspecify.annotations.NullMarked;
