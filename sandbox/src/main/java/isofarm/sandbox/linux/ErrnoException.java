package isofarm.sandbox.linux;

/** Ends an emulated system call with an error number, such as EFAULT for an invalid pointer. */
public final class ErrnoException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final int errno;

  public ErrnoException(int errno) {
    super("errno " + errno);
    this.errno = errno;
  }
}
