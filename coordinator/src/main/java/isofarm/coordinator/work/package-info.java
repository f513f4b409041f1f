/**
 * The rule that exit code 0 needs work that was done. A campaign fuzzes until it has reached its
 * {@link isofarm.coordinator.work.WorkFloor}, and one that ends with a shortfall exits with 3.
 * journal/work-floor.md gives the reasons.
 *
 * <h2>The floor</h2>
 *
 * <ul>
 *   <li>{@code core_time: 50h}: 50 hours of slot time.
 *   <li>{@code seeds: 200}: 200 completed seeds.
 *   <li>neither: {@code duration} on one slot, with a tolerance of 10%, and most of its workers
 *       still connected or replaced at the end.
 * </ul>
 *
 * <p><em>Slot time</em> is the time for which slots ran the campaign's completed seeds, with their
 * starts and their triage. Ten slots that fuzz for an hour give ten hours. Shrinks and retests do
 * not count. Neither do lost runs, or the seeds that workers draw themselves during a coordinator
 * outage. With a {@code deadline}, the default floor is at most half of the time from the
 * submission to that deadline, but at least half of {@code duration}.
 *
 * <p>The default floor only catches a campaign that got almost nothing. On a large farm, set {@code
 * core_time} to most of what a good night gets. The report shows the slot time beside that of the
 * previous campaign with the same name. {@code --duration} and {@code --seeds} on the command line
 * replace the file's {@code core_time} and {@code seeds}.
 *
 * <p>A campaign that is below its floor after its {@code duration} goes on fuzzing. That happens
 * when it shares the workers with other campaigns. It gives up at its deadline, and then exits with
 * 3. Without a deadline, it gives up when no worker has taken any task for a minute. A campaign
 * that has already failed is extended for at most its {@code drain_timeout}. Without {@code seeds},
 * a campaign is also extended if slow starts or a busy machine left it too few operations for a
 * verdict, a listed fault uninjected, or a rate of unknown outcomes undecided.
 *
 * <h2>The end of a campaign</h2>
 *
 * <p>With a {@code deadline}, fuzzing stops early, so that the remaining work can finish. It leaves
 * a tenth of the campaign's time, up to {@code drain_timeout}. It leaves at least two minutes, or a
 * third of a campaign that is shorter than six minutes.
 *
 * <p>The campaign then drains. It issues no new seed, and ends when no required job is left, after
 * {@code drain_timeout}, or at {@code deadline}. If a worker is silent for 10 seconds during the
 * drain, its seeds run again on another one. With a deadline and the default floor, the drain also
 * waits until most of the lost workers are back or replaced.
 */
@NullMarked
package isofarm.coordinator.work;

import org.jspecify.annotations.NullMarked;
