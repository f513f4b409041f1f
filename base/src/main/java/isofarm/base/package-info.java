/** File, JSON, duration and port utilities, and the exceptions behind exit codes 2 and 3. */
@NullMarked
package isofarm.base;

import org.jspecify.annotations.NullMarked;
