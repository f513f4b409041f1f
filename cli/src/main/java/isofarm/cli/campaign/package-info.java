/**
 * Submitting a campaign and following it, on a long-lived cluster or on one that {@code run}
 * starts.
 */
@NullMarked
package isofarm.cli.campaign;

import org.jspecify.annotations.NullMarked;
