/** Submitting campaigns and administering their groups. */
@NullMarked
package isofarm.api.campaign;

import org.jspecify.annotations.NullMarked;
