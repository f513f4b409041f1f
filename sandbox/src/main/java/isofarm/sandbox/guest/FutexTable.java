package isofarm.sandbox.guest;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The threads that wait on futexes, in the order of their arrival. */
public final class FutexTable {
  /** A futex as one process addresses it. */
  public record Futex(GuestProcess process, long address, boolean isPrivate) {
    boolean isSameFutex(Futex other) {
      if (isPrivate != other.isPrivate) {
        return false;
      } else if (process == other.process && address == other.address) {
        return true;
      } else if (isPrivate || (address ^ other.address) % 4096 != 0) {
        return false;
      }
      Optional<?> location = process.findSharedLocation(address);
      return location.isPresent()
          && location.equals(other.process.findSharedLocation(other.address));
    }
  }

  /** A thread in FUTEX_WAIT, or in FUTEX_LOCK_PI if {@code isLock}. */
  public record Waiter(
      GuestThread thread, Futex futex, int expectedValue, int bitset, boolean isLock) {}

  private final Map<GuestThread, Waiter> waiters = new LinkedHashMap<>();

  /**
   * Has the number of waiters for each hash of an address, so that a guest can skip a wake-up
   * without any.
   */
  private final ByteBuffer page;

  FutexTable(SharedPage sharedPage) {
    page = sharedPage.mapping;
  }

  public void addWaiter(Waiter waiter) {
    changeCount(waiters.put(waiter.thread(), waiter), -1);
    changeCount(waiter, 1);
  }

  public void removeWaiter(GuestThread thread) {
    changeCount(waiters.remove(thread), -1);
  }

  /** The hash is that of futex_call in src/main/asm/guest.s. */
  private void changeCount(@Nullable Waiter waiter, int difference) {
    if (waiter != null) {
      int address = (int) waiter.futex().address();
      int offset = SharedPage.FUTEX_COUNTS_OFFSET + ((address >>> 10 ^ address) & 0xffc);
      page.putInt(offset, page.getInt(offset) + difference);
    }
  }

  /** For a thread that has been added, false means that it has been woken. */
  public boolean isWaiting(GuestThread thread) {
    return waiters.containsKey(thread);
  }

  public List<Waiter> findWaiters(Futex futex, int bitset, int maxCount) {
    List<Waiter> matches = new ArrayList<>(1);
    for (Waiter waiter : waiters.values()) {
      if (matches.size() >= maxCount) {
        break;
      } else if ((waiter.bitset() & bitset) != 0 && waiter.futex().isSameFutex(futex)) {
        matches.add(waiter);
      }
    }
    return matches;
  }

  public void wakeWaiter(Waiter waiter) {
    removeWaiter(waiter.thread());
    waiter.thread().wakeTask();
  }

  /**
   * Called after a thread has exited. The kernel has then changed the futexes of its robust list
   * and of CLONE_CHILD_CLEARTID, but its wake-ups do not reach emulated waiters.
   */
  void wakeChangedWaiters() {
    for (Waiter waiter : List.copyOf(waiters.values())) {
      if (waiter.isLock()) {
        waiter.thread().wakeTask();
      } else if (!waiter.futex().isPrivate() && hasChanged(waiter)) {
        wakeWaiter(waiter);
      }
    }
  }

  private static boolean hasChanged(Waiter waiter) {
    // The memory may have been unmapped since the wait began.
    return waiter.thread().memory.readIntOrZero(waiter.futex().address()) != waiter.expectedValue();
  }
}
