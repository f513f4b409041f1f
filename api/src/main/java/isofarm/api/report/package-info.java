/** The results of a campaign. These records hold no schedule, so that polling them is cheap. */
@NullMarked
package isofarm.api.report;

import org.jspecify.annotations.NullMarked;
