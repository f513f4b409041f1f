package isofarm.shim;

/**
 * The database has closed a session's connection. The library closes the client's, with no reply.
 */
public final class ConnectionLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConnectionLostException(Throwable cause) {
    super(cause);
  }
}
