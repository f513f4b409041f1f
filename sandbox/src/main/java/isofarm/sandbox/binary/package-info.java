/**
 * Reads programs and libraries: their functions, unwind rules, symbols, and the instructions at
 * which a thread may be suspended. Every address in this package is a link-time address, and all
 * instances share its objects.
 */
@NullMarked
package isofarm.sandbox.binary;

import org.jspecify.annotations.NullMarked;
