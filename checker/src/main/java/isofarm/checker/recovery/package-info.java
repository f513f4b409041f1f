/**
 * Proves lost, partial and vanished writes.
 *
 * <p>A {@code lost-commit} is proved by these steps: T1 commits a write; T2 commits a later write
 * through the same node, with no fault active from then on; a quiet period follows; and T3 sees the
 * write of T2 but lacks that of T1.
 *
 * <ul>
 *   <li><b>Nothing may have superseded the write.</b> Each write that can explain T3's result must
 *       precede T1's: T1 had read from its transaction, T1 and the previous transaction of its
 *       session began after a quiet period that followed it, or the model's session or real-time
 *       order puts it first. In the last case only such models are violated. An append to a list is
 *       excused only by a concurrent one that committed later. Without such an order, a delete
 *       counts only if T1 had read the row, or began after a quiet period that followed the row's
 *       commit. No writer of the key is open after the quiet period begins.
 *   <li>A lagging snapshot lacks T2's write too, and proves nothing. After a quiet period of 10 s
 *       or more, T3 need not see T2.
 *   <li>If T1's outcome is unknown and T3 has read another of its writes, the anomaly is a {@code
 *       partial-commit}.
 * </ul>
 */
@NullMarked
package isofarm.checker.recovery;

import org.jspecify.annotations.NullMarked;
