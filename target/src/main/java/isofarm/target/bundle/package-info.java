/** Packs a build for shipping to workers, and unpacks it without writing outside its directory. */
@NullMarked
package isofarm.target.bundle;

import org.jspecify.annotations.NullMarked;
