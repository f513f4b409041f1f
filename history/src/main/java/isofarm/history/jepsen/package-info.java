/**
 * Jepsen histories in EDN and JSON. Both syntaxes become one token stream, which {@link
 * isofarm.history.jepsen.JepsenReader} converts to a history table without building a tree.
 */
@NullMarked
package isofarm.history.jepsen;

import org.jspecify.annotations.NullMarked;
