package isofarm.search.proxy;

import java.time.Duration;

/**
 * How the proxy listens and how long it waits for its clients.
 *
 * @param port the loopback port; 0 lets the system choose
 * @param sessionCount how many clients connect together; 0 if unknown
 * @param requiresAllSessions whether the first statement waits for that many without a timeout
 * @param idleTimeout how long to wait for a client to connect or to send its next statement
 * @param operationLimit the number of operations after which the run ends
 */
public record ProxySettings(
    int port,
    int sessionCount,
    boolean requiresAllSessions,
    Duration idleTimeout,
    int operationLimit) {
  /** Below the two seconds after which common Redis client libraries give up on a reply. */
  public static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofSeconds(1);
}
