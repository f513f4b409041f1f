package isofarm.target.syscall;

/** The calls that a handler can intercept, with their numbers in Linux's syscall_64.tbl. */
public enum SystemCall {
  WRITE(1),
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
  FSYNC(74),
  FDATASYNC(75),
  FTRUNCATE(77),
  SYNC(162),
  IO_SUBMIT(209),
  SPLICE(275),
  FALLOCATE(285),
  PWRITEV(296),
  SYNCFS(306),
  SENDMMSG(307),
  COPY_FILE_RANGE(326),
  PWRITEV2(328),
  IO_URING_SETUP(425);

  final int number;

  SystemCall(int number) {
    this.number = number;
  }
}
