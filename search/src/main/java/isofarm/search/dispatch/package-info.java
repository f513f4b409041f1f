/**
 * Turns stages of programs into released statements: assigns sessions, follows the protocol after
 * errors and pause points, and keeps transactions within a lifetime limit of the target.
 */
@NullMarked
package isofarm.search.dispatch;

import org.jspecify.annotations.NullMarked;
