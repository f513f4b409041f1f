/**
 * Decides by replays whether two cases show one bug (journal/case-exchange.md).
 *
 * <p>{@code TriggerSearch} first brings each case into its simplest form. A power loss or a disk
 * error becomes a kill if the failure stays. The trigger is then one of these:
 *
 * <ul>
 *   <li>A <em>race</em>. A statement overlaps later steps, because it is suspended, raced, held in
 *       a disk call, or waits for a thread that is. Each of those is replaced by a suspension of
 *       the statement itself, at each of its points. The points that give the case's own proof are
 *       its <em>window</em>. If they form distant ranges, only that of the case's own suspension or
 *       held call counts, and a case that has neither gets no window. This needs no stored
 *       location, so it also works on another build. A background thread, or one of several needed
 *       suspensions, keeps only its own point.
 *   <li>A <em>damage</em>: the deletions and renamings after which a kill gives the failure, or the
 *       kind of change and of file that a disk fault has lost, with the message of a crash. A case
 *       gets those calls only if its own fault is a kill, or a power loss that drops nothing but
 *       its own call. If both kinds of call fail, it gets only the kind of its own kill. A fault at
 *       another call gets them only if kills fail in a single range of its sleep's outputs.
 *   <li>Neither. Such cases are never merged.
 * </ul>
 *
 * <p>Two damages show one bug if they are equal. Two races do if each fails in most of the other's
 * window, and if both or neither need background work and each later fault. The windows must be
 * nearly equal if only one case has two writers of a key. The window of a statement that races with
 * background work may lie inside the other.
 */
@NullMarked
package isofarm.shrinker.exchange;

import org.jspecify.annotations.NullMarked;
