package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.file.PollEvents.POLLERR;
import static isofarm.sandbox.file.PollEvents.POLLHUP;
import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.file.PollEvents.POLLNVAL;
import static isofarm.sandbox.file.PollEvents.POLLOUT;
import static isofarm.sandbox.linux.Errno.EBADF;
import static isofarm.sandbox.linux.Errno.EEXIST;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOENT;
import static isofarm.sandbox.linux.Syscall.EPOLL_CREATE;
import static isofarm.sandbox.linux.Syscall.EPOLL_CREATE1;
import static isofarm.sandbox.linux.Syscall.EPOLL_CTL;
import static isofarm.sandbox.linux.Syscall.EPOLL_PWAIT;
import static isofarm.sandbox.linux.Syscall.EPOLL_WAIT;
import static isofarm.sandbox.linux.Syscall.POLL;
import static isofarm.sandbox.linux.Syscall.PPOLL;
import static isofarm.sandbox.linux.Syscall.PSELECT6;
import static isofarm.sandbox.linux.Syscall.SELECT;
import static isofarm.sandbox.time.Nanos.MILLISECOND;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.file.EpollFile;
import isofarm.sandbox.file.PollEvents;
import isofarm.sandbox.file.VirtualFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.network.StreamSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** epoll, poll and select. An open descriptor of the kernel is always ready, as a file is. */
final class PollCalls {
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_DEL = 2;
  private static final int EPOLL_CTL_MOD = 3;

  private static final int POLLFD_SIZE = 8;
  private static final int MAX_DESCRIPTOR_COUNT = 1 << 20;

  /** The events of select's three sets. */
  private static final int[] SELECT_EVENTS = {POLLIN | POLLHUP | POLLERR, POLLOUT | POLLERR, 0};

  private PollCalls() {}

  static void registerHandlers(CallTable table) {
    table.addHandler(thread -> createEpoll(thread, 0), EPOLL_CREATE);
    table.addHandler(thread -> createEpoll(thread, thread.getIntArgument(0)), EPOLL_CREATE1);
    table.addHandler(PollCalls::controlEpoll, EPOLL_CTL);
    table.addHandler(PollCalls::waitForEpoll, EPOLL_WAIT, EPOLL_PWAIT);
    table.addHandler(PollCalls::pollDescriptors, POLL, PPOLL);
    table.addHandler(PollCalls::selectDescriptors, SELECT, PSELECT6);
  }

  private static long createEpoll(GuestThread thread, int flags) {
    return DescriptorCalls.installFile(thread, thread.executeCall(), new EpollFile(), flags);
  }

  private static long controlEpoll(GuestThread thread) {
    int operation = thread.getIntArgument(1);
    int descriptor = thread.getIntArgument(2);
    VirtualFile file = thread.process.descriptors.findFile(descriptor);
    if (!(thread.findFile() instanceof EpollFile epoll)
        || file == epoll
        || operation < EPOLL_CTL_ADD
        || operation > EPOLL_CTL_MOD) {
      return PASS_THROUGH;
    } else if (file == null) {
      long result = thread.executeCall();
      if (result == 0) {
        throw new UnsupportedTargetException("epoll on a FIFO, a device or a netlink socket");
      }
      return result;
    }
    EpollFile.Item item = epoll.findItem(file, descriptor);
    if ((item == null) != (operation == EPOLL_CTL_ADD)) {
      return item == null ? -ENOENT : -EEXIST;
    } else if (item != null && operation == EPOLL_CTL_DEL) {
      item.removeItem();
    } else {
      ByteBuffer event = thread.memory.readStructure(thread.getArgument(3), EpollFile.EVENT_SIZE);
      (item == null ? epoll.addItem(file, descriptor) : item)
          .setEvents(event.getInt(), event.getLong());
    }
    return 0;
  }

  private static long waitForEpoll(GuestThread thread) {
    if (!(thread.findFile() instanceof EpollFile epoll) || thread.getIntArgument(2) <= 0) {
      return PASS_THROUGH;
    }
    applyMillisecondTimeout(thread, thread.getIntArgument(3));
    thread.temporaryMaskAddress = thread.isInCall(EPOLL_PWAIT) ? thread.getArgument(4) : 0;
    ByteBuffer events = epoll.collectEvents(thread.getIntArgument(2));
    if (events.position() == 0 && !thread.isTimedOut()) {
      return waitForFiles(thread, List.of(epoll));
    }
    if (events.position() > 0
        && thread.process.descriptors.findFile(epoll.getFirstReadyDescriptor())
            instanceof StreamSocket) {
      thread.lastDescriptor = epoll.getFirstReadyDescriptor();
    }
    thread.memory.writeBytes(thread.getArgument(1), Libc.getBytes(events), 0, events.position());
    return events.position() / EpollFile.EVENT_SIZE;
  }

  private static long pollDescriptors(GuestThread thread) {
    if (thread.isInCall(POLL)) {
      applyMillisecondTimeout(thread, thread.getIntArgument(2));
    } else {
      TimeFormat.TIMESPEC.applyTimeout(thread, thread.getArgument(2));
      thread.temporaryMaskAddress = thread.getArgument(3);
    }
    ByteBuffer entries =
        thread.memory.readStructure(thread.getArgument(0), POLLFD_SIZE * readCount(thread, 1));
    List<VirtualFile> files = new ArrayList<>();
    int readyCount = 0;
    for (int offset = 0; offset < entries.limit(); offset += POLLFD_SIZE) {
      int requestedEvents = entries.getShort(offset + 4) | POLLERR | POLLHUP | POLLNVAL;
      int events = getReadyEvents(thread, entries.getInt(offset), files) & requestedEvents;
      entries.putShort(offset + 6, (short) events);
      readyCount += events != 0 ? 1 : 0;
    }
    if (readyCount == 0 && !thread.isTimedOut()) {
      return waitForFiles(thread, files);
    }
    thread.memory.writeBytes(thread.getArgument(0), Libc.getBytes(entries));
    return readyCount;
  }

  private static long selectDescriptors(GuestThread thread) {
    TimeFormat format = thread.isInCall(SELECT) ? TimeFormat.TIMEVAL : TimeFormat.TIMESPEC;
    format.applyTimeout(thread, thread.getArgument(4));
    if (thread.isInCall(PSELECT6) && thread.getArgument(5) != 0) {
      thread.temporaryMaskAddress = thread.memory.readLong(thread.getArgument(5));
    }
    int descriptorCount = readCount(thread, 0);
    byte[][] results = new byte[SELECT_EVENTS.length][];
    List<VirtualFile> files = new ArrayList<>();
    int readyCount = 0;
    for (int set = 0; set < results.length; set++) {
      long address = thread.getArgument(1 + set);
      results[set] = new byte[address == 0 ? 0 : (descriptorCount + 7) / 8];
      BitSet requested = BitSet.valueOf(thread.memory.readStructure(address, results[set].length));
      for (int descriptor : requested.get(0, descriptorCount).stream().toArray()) {
        int events = getReadyEvents(thread, descriptor, files);
        if (events == POLLNVAL) {
          return -EBADF;
        } else if ((events & SELECT_EVENTS[set]) != 0) {
          results[set][descriptor / 8] |= (byte) (1 << (descriptor % 8));
          readyCount++;
        }
      }
    }
    format.writeNanos(
        thread, thread.getArgument(4), Math.max(0, thread.deadline - thread.getTime()));
    if (readyCount == 0 && !thread.isTimedOut()) {
      return waitForFiles(thread, files);
    }
    for (int set = 0; set < results.length; set++) {
      thread.memory.writeBytes(thread.getArgument(1 + set), results[set]);
    }
    return readyCount;
  }

  private static int readCount(GuestThread thread, int argumentIndex) {
    int count = thread.getIntArgument(argumentIndex);
    if (count < 0 || count > MAX_DESCRIPTOR_COUNT) {
      throw new ErrnoException(EINVAL);
    }
    return count;
  }

  /** A negative timeout is infinite. */
  private static void applyMillisecondTimeout(GuestThread thread, int timeout) {
    if (!thread.isRetry && timeout >= 0) {
      thread.setTimeout(timeout * MILLISECOND);
    }
  }

  /** Adds the emulated file of {@code descriptor} to {@code files}. */
  private static int getReadyEvents(GuestThread thread, int descriptor, List<VirtualFile> files) {
    VirtualFile file = thread.process.descriptors.findFile(descriptor);
    if (file != null) {
      files.add(file);
      return PollEvents.addSynonyms(file.getReadyEvents());
    } else if (descriptor < 0) {
      return 0;
    }
    return ProcFiles.hasDescriptor(thread.tracee.hostTid, descriptor)
        ? PollEvents.addSynonyms(POLLIN | POLLOUT)
        : POLLNVAL;
  }

  private static long waitForFiles(GuestThread thread, List<VirtualFile> files) {
    files.forEach(file -> file.waitQueue.addTask(thread));
    return BLOCKED;
  }
}
