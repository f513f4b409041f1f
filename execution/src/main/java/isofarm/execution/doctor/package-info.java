/**
 * Examines a target before a campaign: scripted checks against the target protocol, then
 * measurements of start time, statement rate and replay drift.
 *
 * <h2>Set-up check</h2>
 *
 * <p>Before fuzzing, and in {@code doctor}, a separate instance is checked for set-ups in which a
 * correct database would seem broken. Each gives exit code 2 and names the cause:
 *
 * <ul>
 *   <li>{@code BEGIN} always refuses the campaign's isolation level.
 *   <li>Keys that differ in letter case, trailing spaces, punctuation or the like are the same key,
 *       or are not scanned in bytewise order. A deviation that is occasional, or that affects plain
 *       keys too, is a bug, and is left to the campaign.
 *   <li>A fresh instance has a key that another wrote. This needs a second start, so a campaign
 *       checks it only if the command has no {@code {data_dir}}.
 * </ul>
 *
 * <p>The check also opens as many transactions as a run can. If the target limits connections or
 * open transactions, runs use fewer sessions, as {@code doctor} and the worker's log say.
 */
@NullMarked
package isofarm.execution.doctor;

import org.jspecify.annotations.NullMarked;
