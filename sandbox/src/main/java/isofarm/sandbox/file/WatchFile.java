package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_NONBLOCK;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.INOTIFY_INIT1;
import static isofarm.sandbox.linux.Syscall.INOTIFY_RM_WATCH;

import com.sun.jna.Native;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.linux.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * An inotify descriptor. The supervisor owns the kernel's instance, and moves its events to a queue
 * at each scheduling point.
 */
public final class WatchFile extends VirtualFile {
  // The size of a struct inotify_event without its name, and offsets in it.
  private static final int HEADER_SIZE = 16;
  private static final int COOKIE_OFFSET = 8;
  private static final int NAME_LENGTH_OFFSET = 12;

  private static final int ENOSPC = 28;

  private final ArrayDeque<byte[]> events = new ArrayDeque<>();
  private final ByteBuffer buffer = Libc.createStructure(4096);
  private final Set<WatchFile> openFiles;

  /** The guest path with which each watch, current or not, was added. */
  private final NavigableMap<Integer, Path> pathsByWatch = new TreeMap<>();

  private int hostDescriptor;
  private int latestHostCookie;
  private int cookieCount;

  /** The file is a member of {@code openFiles} until it is closed. */
  public WatchFile(Set<WatchFile> openFiles) {
    openHostInstance();
    this.openFiles = openFiles;
    openFiles.add(this);
  }

  /** Also follows the restore of a snapshot, which revives the number of a closed descriptor. */
  public void openHostInstance() {
    hostDescriptor = (int) Libc.callKernel(INOTIFY_INIT1, O_NONBLOCK | O_CLOEXEC, 0, 0, 0);
    if (hostDescriptor < 0) {
      throw new SandboxException(
          "the host cannot create an inotify instance: " + Libc.strerror(-hostDescriptor));
    }
  }

  public NavigableMap<Integer, Path> getPathsByWatch() {
    return new TreeMap<>(pathsByWatch);
  }

  /** Returns the kernel's list of the current watches; see proc_pid_fdinfo(5). */
  public String describeWatches() throws IOException {
    return Files.readString(Path.of("/proc/self/fdinfo/" + hostDescriptor));
  }

  /** Returns the watch descriptor or a negated errno. */
  public int addWatch(Path hostPath, Path guestPath, int mask) {
    int watch = Libc.inotify_add_watch(hostDescriptor, hostPath.toString(), mask);
    int errno = Native.getLastError();
    if (watch < 0 && errno == ENOSPC) {
      throw new SandboxException("the host has reached its limit of inotify watches");
    }
    if (watch < 0) {
      return -errno;
    }
    pathsByWatch.put(watch, guestPath);
    return watch;
  }

  public long removeWatch(int watch) {
    return Libc.callKernel(INOTIFY_RM_WATCH, hostDescriptor, watch, 0, 0);
  }

  /** Queues the kernel's events. */
  public void collectEvents() {
    for (long length = readHostEvents(); length > 0; length = readHostEvents()) {
      int offset = 0;
      while (offset < length) {
        byte[] event = new byte[HEADER_SIZE + buffer.getInt(offset + NAME_LENGTH_OFFSET)];
        buffer.putInt(offset + COOKIE_OFFSET, mapCookie(buffer.getInt(offset + COOKIE_OFFSET)));
        buffer.get(offset, event);
        offset += event.length;
        if (!Arrays.equals(event, events.peekLast())) {
          events.add(event);
        }
      }
      notifyWaiters(POLLIN);
    }
  }

  /** Drops the kernel's events, which the supervisor has caused. */
  public void discardEvents() {
    while (readHostEvents() > 0) {}
  }

  private long readHostEvents() {
    return Libc.read(hostDescriptor, Libc.getBytes(buffer), buffer.capacity());
  }

  /** The host counts the renames of all its processes. The two events of one are adjacent. */
  private int mapCookie(int hostCookie) {
    if (hostCookie != 0 && hostCookie != latestHostCookie) {
      latestHostCookie = hostCookie;
      cookieCount++;
    }
    return hostCookie == 0 ? 0 : cookieCount;
  }

  @Override
  public int getReadyEvents() {
    return events.isEmpty() ? 0 : POLLIN;
  }

  @Override
  public int readData(ByteBuffer target, boolean isPeek) {
    if (events.isEmpty()) {
      return -EAGAIN;
    }
    while (!events.isEmpty() && events.element().length <= target.remaining()) {
      target.put(events.remove());
    }
    return target.position() == 0 ? -EINVAL : target.position();
  }

  @Override
  public int getReadableByteCount() {
    return events.stream().mapToInt(event -> event.length).sum();
  }

  @Override
  public void closeFile() {
    super.closeFile();
    openFiles.remove(this);
    Libc.callKernel(CLOSE, hostDescriptor, 0, 0, 0);
  }
}
