package isofarm.api;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The body of every error reply.
 *
 * @param leader the endpoint of the leader, if the replica knows another one to be the leader
 */
public record ApiError(ErrorCode code, String message, @Nullable URI leader) {}
