/** Three in-memory engines of different designs, with switchable bugs. */
@NullMarked
package isofarm.yardstick.engine;

import org.jspecify.annotations.NullMarked;
