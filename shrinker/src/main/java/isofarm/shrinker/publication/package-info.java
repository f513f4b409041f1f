/** Establishes the label and the 1-minimality of a case, on fresh instances. */
@NullMarked
package isofarm.shrinker.publication;

import org.jspecify.annotations.NullMarked;
