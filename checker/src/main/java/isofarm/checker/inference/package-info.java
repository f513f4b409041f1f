/**
 * Derives dependencies and cycle-free violations from a history, one key at a time. Every edge
 * holds in each execution that could have produced the observations without a G1 anomaly, so no
 * version order is ever guessed. docs/checking.md lists the rules.
 */
@NullMarked
package isofarm.checker.inference;

import org.jspecify.annotations.NullMarked;
