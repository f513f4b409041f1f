/**
 * Searches for a small, reliable and readable schedule with the proof of a finding. The search
 * makes no claim, so it may use a reused process.
 */
@NullMarked
package isofarm.shrinker.reduction;

import org.jspecify.annotations.NullMarked;
