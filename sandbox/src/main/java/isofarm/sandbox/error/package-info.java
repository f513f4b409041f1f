/** The errors of the sandbox. None of them is a failure of the program that runs in it. */
@NullMarked
package isofarm.sandbox.error;

import org.jspecify.annotations.NullMarked;
