package isofarm.sandbox.disk;

/** The execution of a guest's system call. */
@FunctionalInterface
public interface KernelCall {
  /** Returns the result, or a negated errno. */
  long executeCall();
}
