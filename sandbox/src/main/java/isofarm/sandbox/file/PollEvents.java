package isofarm.sandbox.file;

/** The event bits of poll(2) and epoll(7). */
public final class PollEvents {
  public static final int POLLIN = 1;
  public static final int POLLOUT = 4;
  public static final int POLLERR = 8;
  public static final int POLLHUP = 0x10;
  public static final int POLLNVAL = 0x20;
  public static final int POLLRDHUP = 0x2000;
  private static final int POLLRDNORM = 0x40;
  private static final int POLLWRNORM = 0x100;

  private PollEvents() {}

  /** Adds the bits that are synonyms of POLLIN and POLLOUT. */
  public static int addSynonyms(int events) {
    return events
        | ((events & POLLIN) != 0 ? POLLRDNORM : 0)
        | ((events & POLLOUT) != 0 ? POLLWRNORM : 0);
  }
}
