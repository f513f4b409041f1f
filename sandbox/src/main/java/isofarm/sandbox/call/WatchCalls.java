package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.OpenFlags.O_PATH;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.EVENTFD2;
import static isofarm.sandbox.linux.Syscall.INOTIFY_ADD_WATCH;
import static isofarm.sandbox.linux.Syscall.INOTIFY_INIT;
import static isofarm.sandbox.linux.Syscall.INOTIFY_INIT1;
import static isofarm.sandbox.linux.Syscall.INOTIFY_RM_WATCH;
import static isofarm.sandbox.linux.Syscall.OPEN;

import isofarm.sandbox.file.WatchFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import java.nio.file.Path;

/** inotify. */
final class WatchCalls {
  private static final int IN_DONT_FOLLOW = 0x2000000;
  private static final int O_NOFOLLOW = 0x20000;

  private final Machine machine;

  WatchCalls(Machine machine) {
    this.machine = machine;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(thread -> createFile(thread, 0), INOTIFY_INIT);
    table.addHandler(thread -> createFile(thread, thread.getIntArgument(0)), INOTIFY_INIT1);
    table.addHandler(
        thread ->
            thread.findFile() instanceof WatchFile file ? addWatch(thread, file) : PASS_THROUGH,
        INOTIFY_ADD_WATCH);
    table.addHandler(
        thread ->
            thread.findFile() instanceof WatchFile file
                ? file.removeWatch(thread.getIntArgument(1))
                : PASS_THROUGH,
        INOTIFY_RM_WATCH);
  }

  /** The placeholder is an eventfd, since the host allows each user few inotify instances. */
  private long createFile(GuestThread thread, int flags) {
    long descriptor = thread.executeCall(EVENTFD2, 0, flags);
    return descriptor < 0
        ? descriptor
        : DescriptorCalls.installFile(thread, descriptor, new WatchFile(machine.watchFiles), flags);
  }

  /** The guest resolves the path, which may contain symbolic links. */
  private static long addWatch(GuestThread thread, WatchFile file) {
    int mask = thread.getIntArgument(2);
    long descriptor =
        thread.executeCall(
            OPEN, thread.getArgument(1), O_PATH | ((mask & IN_DONT_FOLLOW) == 0 ? 0 : O_NOFOLLOW));
    if (descriptor < 0) {
      return descriptor;
    }
    PathArgument opened = new PathArgument((int) descriptor, "");
    int watch =
        file.addWatch(
            opened.getBaseLink(thread),
            opened.findGuestPath(thread).orElse(Path.of("/")),
            mask & ~IN_DONT_FOLLOW);
    thread.executeCall(CLOSE, descriptor);
    return watch;
  }
}
