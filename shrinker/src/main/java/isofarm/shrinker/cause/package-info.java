/**
 * Finds what a failure needs, so that the findings of one bug share a group.
 *
 * <ol>
 *   <li>{@code PhenomenonDetector} lists the events of the counterexample that some concurrency
 *       control protocol prevents, and {@code BuildProbes} discards those that this build also
 *       shows on plain schedules. The earliest that remains is the point at which the build left
 *       its own rules.
 *   <li>{@code Analysis} removes and replaces steps while that phenomenon occurs. The steps that
 *       only made the anomaly provable disappear, and with them its name and its cycle length. Each
 *       {@code WorkloadFeature} whose removal is rejected is a trigger condition.
 *   <li>{@code ScheduleRewrites} tests whether the same trigger also gives a more basic phenomenon.
 *   <li>{@code CauseFormatter} builds the key from the phenomenon and the most significant
 *       conditions.
 * </ol>
 *
 * <p>A crash, a hang, an error reply or an anomaly without such a phenomenon is minimized as it is.
 */
@NullMarked
package isofarm.shrinker.cause;

import org.jspecify.annotations.NullMarked;
