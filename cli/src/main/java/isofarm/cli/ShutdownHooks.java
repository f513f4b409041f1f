package isofarm.cli;

/** Shutdown hooks after which the JVM exits at once. */
public final class ShutdownHooks {
  static final String INPUT_THREAD_NAME = "stdin-watcher";

  private ShutdownHooks() {}

  /**
   * Runs {@code action} at shutdown, and then ends the threads that always wait in a system call,
   * for which the JVM would wait 300 ms. Java 17's HttpClient has no close method.
   */
  public static void addHook(Runnable action) {
    Runnable hook =
        () -> {
          action.run();
          for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("HttpClient-")
                || thread.getName().equals(INPUT_THREAD_NAME)) {
              thread.interrupt();
            }
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
  }
}
