package isofarm.target.syscall;

import java.io.IOException;
import java.util.Set;

/** Decides what happens to some system calls of one node. */
public interface CallHandler {
  Set<SystemCall> getCalls();

  /**
   * Answers {@code notification}, now or later. Runs on the supervisor's thread, for which the
   * node's other intercepted calls wait. If it throws, the call continues, and {@link
   * Supervisor#checkFailure} reports the exception.
   */
  void handleCall(Notification notification) throws IOException;
}
