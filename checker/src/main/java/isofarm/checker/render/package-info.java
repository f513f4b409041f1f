/** Presents a proof to people, as sentences and as a picture. */
@NullMarked
package isofarm.checker.render;

import org.jspecify.annotations.NullMarked;
