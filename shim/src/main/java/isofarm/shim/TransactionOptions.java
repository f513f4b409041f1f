package isofarm.shim;

/**
 * The arguments of {@code BEGIN}.
 *
 * @param sessionId identifies the connection
 * @param level the protocol's name of the isolation level, such as {@code serializable}
 */
public record TransactionOptions(int sessionId, String level, boolean isReadOnly) {}
