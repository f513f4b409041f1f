/**
 * The rule that exit code 0 needs work that was done. A campaign fuzzes until it has reached its
 * {@link isofarm.coordinator.work.WorkFloor}, and one that ends with a shortfall exits with 3.
 * journal/work-floor.md gives the reasons.
 */
@NullMarked
package isofarm.coordinator.work;

import org.jspecify.annotations.NullMarked;
