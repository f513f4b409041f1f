package isofarm.target.syscall;

/** The calls that a handler can intercept, with their numbers in Linux's syscall_64.tbl. */
public enum SystemCall {
  WRITE(1),
  OPEN(2, 1, Flags.O_CREAT | Flags.O_TRUNC),
  ANY_OPEN(2),
  MMAP(9, 3, Flags.MAP_SHARED),
  RT_SIGACTION(13),
  PWRITE64(18),
  WRITEV(20),
  MSYNC(26),
  SENDFILE(40),
  CONNECT(42),
  SENDTO(44),
  SENDMSG(46),
  BIND(49),
  LISTEN(50),
  GETPEERNAME(52),
  EXECVE(59),
  FSYNC(74),
  FDATASYNC(75),
  TRUNCATE(76),
  FTRUNCATE(77),
  RENAME(82),
  MKDIR(83),
  RMDIR(84),
  CREAT(85),
  LINK(86),
  UNLINK(87),
  SYMLINK(88),
  MKNOD(133),
  SYNC(162),
  IO_SUBMIT(209),
  OPENAT(257, 2, Flags.O_CREAT | Flags.O_TRUNC),
  ANY_OPENAT(257),
  MKDIRAT(258),
  MKNODAT(259),
  UNLINKAT(263),
  RENAMEAT(264),
  LINKAT(265),
  SYMLINKAT(266),
  SPLICE(275),
  FALLOCATE(285),
  PWRITEV(296),
  SYNCFS(306),
  SENDMMSG(307),
  RENAMEAT2(316),
  COPY_FILE_RANGE(326),
  PWRITEV2(328),
  IO_URING_SETUP(425),
  OPENAT2(437);

  /** Bits of the calls' arguments. */
  public static final class Flags {
    public static final int O_TRUNC = 01000;
    private static final int O_CREAT = 0100;
    private static final int MAP_SHARED = 1;

    private Flags() {}
  }

  final int number;
  final int flagsArgumentIndex;

  /** Unless this is 0, only a call that has one of these flags is intercepted. */
  final int interceptedFlags;

  SystemCall(int number) {
    this(number, 0, 0);
  }

  SystemCall(int number, int flagsArgumentIndex, int interceptedFlags) {
    this.number = number;
    this.flagsArgumentIndex = flagsArgumentIndex;
    this.interceptedFlags = interceptedFlags;
  }
}
