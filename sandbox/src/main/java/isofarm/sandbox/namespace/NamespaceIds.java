package isofarm.sandbox.namespace;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.Syscall.OPEN;
import static isofarm.sandbox.linux.Syscall.PREAD64;
import static isofarm.sandbox.linux.Syscall.PWRITE64;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.linux.Libc;
import java.nio.charset.StandardCharsets;

/**
 * The counters from which the kernel takes an instance's process and segment ids. Only init may set
 * them.
 */
public final class NamespaceIds {
  private static final int TEXT_SIZE = 32;

  private final CallInjector init;
  private final long textAddress;

  /**
   * Negated error numbers if /proc/sys is read-only, as in most containers, or the kernel lacks the
   * file.
   */
  private final long lastPidDescriptor;

  private final long segmentIdDescriptor;

  NamespaceIds(CallInjector init) {
    this.init = init;
    textAddress = init.putBytes(new byte[TEXT_SIZE]);
    lastPidDescriptor = openSetting("ns_last_pid");
    segmentIdDescriptor = openSetting("shm_next_id");
  }

  private long openSetting(String name) {
    return init.attemptCall(OPEN, init.putString("/proc/sys/kernel/" + name), O_RDWR | O_CLOEXEC);
  }

  /** Throws {@link SnapshotException} if the platform refuses the access. */
  public int readLastPid() {
    if (lastPidDescriptor < 0) {
      throw new SnapshotException(
          "cannot open /proc/sys/kernel/ns_last_pid for writing: "
              + Libc.strerror((int) -lastPidDescriptor));
    }
    init.tracee.memory.writeZeros(textAddress, TEXT_SIZE);
    init.requireCall(PREAD64, lastPidDescriptor, textAddress, TEXT_SIZE - 1, 0);
    return Integer.parseInt(init.tracee.memory.readString(textAddress).strip());
  }

  public void setLastPid(int pid) {
    long result = writeSetting(lastPidDescriptor, pid);
    if (result < 0) {
      throw new SnapshotException(
          "cannot write "
              + pid
              + " to /proc/sys/kernel/ns_last_pid: "
              + Libc.strerror((int) -result));
    }
  }

  /** Does nothing if the platform refuses it. */
  public void setNextSegmentId(int id) {
    writeSetting(segmentIdDescriptor, id);
  }

  private long writeSetting(long descriptor, int value) {
    byte[] text = Integer.toString(value).getBytes(StandardCharsets.US_ASCII);
    init.tracee.memory.writeBytes(textAddress, text);
    return init.attemptCall(PWRITE64, descriptor, textAddress, text.length, 0);
  }
}
