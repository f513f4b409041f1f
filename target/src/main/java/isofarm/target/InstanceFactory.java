package isofarm.target;

/** Starts instances of one build through one protocol adapter. Thread-safe. */
@FunctionalInterface
public interface InstanceFactory {
  /** Returns a new process on an empty directory, once it answers requests. */
  Instance startInstance() throws InterruptedException;

  /** Starts an instance that has {@code seed} if it is sandboxed. */
  default Instance startInstance(StartSeed seed) throws InterruptedException {
    return startInstance();
  }
}
