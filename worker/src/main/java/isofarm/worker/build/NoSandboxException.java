package isofarm.worker.build;

/** This worker cannot replay a sandboxed schedule, although another one may. */
public final class NoSandboxException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NoSandboxException(String reason) {
    super("the schedule was recorded in the sandbox, but " + reason);
  }
}
