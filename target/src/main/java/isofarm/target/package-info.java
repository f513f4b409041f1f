/** Starts instances of the database under test and exchanges statements with them. */
@NullMarked
package isofarm.target;

import org.jspecify.annotations.NullMarked;
