/** The campaign file, its value types, and the input and file plumbing that all modules share. */
@NullMarked
package isofarm.config;

import org.jspecify.annotations.NullMarked;
