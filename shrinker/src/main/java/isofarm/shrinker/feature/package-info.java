/**
 * What distinguishes a schedule from plain reads and writes. {@link
 * isofarm.shrinker.feature.WorkloadFeature} is the one table from which reduction passes, control
 * replays, group keys and titles take each feature's name, detection and removal.
 */
@NullMarked
package isofarm.shrinker.feature;

import org.jspecify.annotations.NullMarked;
