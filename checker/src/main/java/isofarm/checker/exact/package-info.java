/**
 * Decides small parts of a history exactly, where several writes explain a read and so no edge
 * follows from it. A valid history stays valid if reads are removed, and then writes that cannot
 * have contributed to a remaining read. An invalid part of that form therefore proves an anomaly.
 */
@NullMarked
package isofarm.checker.exact;

import org.jspecify.annotations.NullMarked;
