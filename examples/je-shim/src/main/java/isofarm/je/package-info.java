/** Serves Berkeley DB Java Edition through the shim library. */
@NullMarked
package isofarm.je;

import org.jspecify.annotations.NullMarked;
