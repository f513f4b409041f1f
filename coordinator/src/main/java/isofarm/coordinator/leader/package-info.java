/**
 * The services behind the HTTP routes.
 *
 * <p>Their own fields are soft state: pending heartbeats, idle slots, upload reservations, search
 * feedback, replay jobs and long polls. A leader change loses it, which costs time but breaks no
 * promise.
 *
 * <p>Server threads verify and store uploads. The thread that applies the log runs nothing else.
 * One scheduler thread makes every decision, completes every commit, and publishes the view from
 * which heartbeats are answered. An archiver thread moves old campaigns to blobs.
 *
 * <h2>Clocks</h2>
 *
 * <ul>
 *   <li>Durations and timeouts use a monotonic clock, which stops while the cluster has no leader.
 *   <li>{@code deadline} uses the median wall clock of the leader, the workers and the admin
 *       clients, such as {@code submit --wait}. Outages count towards it, and a minority of wrong
 *       clocks has no effect. A clock's step counts after 15 s, and a new leader first collects
 *       clocks for 3 s. Each host name counts once. A leader that nobody calls continues the last
 *       agreed time. Bundle retention uses the same time. A finished campaign never fuzzes again.
 * </ul>
 *
 * <h2>Leases</h2>
 *
 * <p>A lease also ends without a result:
 *
 * <ul>
 *   <li>The worker sends no heartbeat and is granted no lease. After: {@code --lease-timeout}, 60
 *       s. Counts as a failed attempt: yes, except for {@code reduce} and {@code publish}.
 *   <li>Heartbeats list the task with an unchanged {@code progress}. After: {@code
 *       --progress-timeout}, 10 minutes, plus the target's start and statement timeouts. Counts as
 *       a failed attempt: yes.
 *   <li>A new worker has taken over the worker's data directory. After: at once. Counts as a failed
 *       attempt: yes, except for {@code reduce} and {@code publish}.
 *   <li>The worker of a seed is silent while the campaign drains. After: 10 s. Counts as a failed
 *       attempt: no.
 *   <li>At least two consecutive heartbeats omit the task. After: 15 s, or the lease timeout if
 *       that is shorter. Counts as a failed attempt: no.
 *   <li>The worker deregisters, the campaign ends or is resumed, another worker finishes the job,
 *       or a required job needs the slot of an optional one. After: at once. Counts as a failed
 *       attempt: no.
 * </ul>
 *
 * <p>These times run only while the cluster has a leader, and a new leader restarts those of
 * progress and omissions. Findings and checkpoints are accepted from any worker, with or without a
 * lease.
 */
@NullMarked
package isofarm.coordinator.leader;

import org.jspecify.annotations.NullMarked;
