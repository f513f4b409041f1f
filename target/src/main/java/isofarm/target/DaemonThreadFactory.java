package isofarm.target;

import java.util.concurrent.ThreadFactory;

/** Creates named threads that do not keep the process alive. */
public record DaemonThreadFactory(String name) implements ThreadFactory {
  @Override
  public Thread newThread(Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }
}
