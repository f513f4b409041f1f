package isofarm.history.proof;

import isofarm.history.step.Verb;
import org.jspecify.annotations.Nullable;

/**
 * One observed operation that a proof cites.
 *
 * @param transaction the index of the transaction's BEGIN step, or of its completion in a Jepsen
 *     history
 * @param operation the zero-based index among that transaction's operations
 * @param value the value read or written; null for a nil read or a delete
 */
public record Observation(
    long transaction, int operation, Verb verb, String key, @Nullable String value) {}
