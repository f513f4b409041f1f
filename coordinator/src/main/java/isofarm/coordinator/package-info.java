/**
 * The coordinator: one replica of the farm's state, and its HTTP server.
 *
 * <p>{@code http} authenticates, limits and parses requests. {@code leader} verifies their content,
 * stores schedules as blobs, holds the soft state, and submits the records of {@code command} to
 * the replicated log. {@code state} applies them, identically on every replica.
 */
@NullMarked
package isofarm.coordinator;

import org.jspecify.annotations.NullMarked;
