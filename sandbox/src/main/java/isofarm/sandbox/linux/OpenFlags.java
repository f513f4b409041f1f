package isofarm.sandbox.linux;

/** Flags of open(2). Most other calls that create a descriptor use the same values. */
public final class OpenFlags {
  public static final int O_WRONLY = 1;
  public static final int O_RDWR = 2;
  public static final int O_CREAT = 0x40;
  public static final int O_TRUNC = 0x200;
  public static final int O_NONBLOCK = 0x800;
  public static final int O_DIRECT = 0x4000;
  public static final int O_CLOEXEC = 0x80000;
  public static final int O_PATH = 0x200000;

  private OpenFlags() {}
}
