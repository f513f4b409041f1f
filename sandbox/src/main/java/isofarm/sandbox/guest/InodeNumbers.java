package isofarm.sandbox.guest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The inode numbers that guests see, in the order of first use, and the birth times. The host's
 * differ between machines and after a restore.
 */
public final class InodeNumbers {
  private static final long FIRST_NUMBER = 100;

  private record Key(long device, long inode) {}

  private final Map<Key, Long> guestNumbers = new HashMap<>();

  private final Map<Key, Long> birthTimes = new HashMap<>();

  /** Returns the file's birth time, which is {@code time} if it has had none. */
  public long recordBirthTime(long hostDevice, long hostInode, long time) {
    return birthTimes.computeIfAbsent(new Key(hostDevice, hostInode), unused -> time);
  }

  public long getGuestNumber(long hostDevice, long hostInode) {
    return guestNumbers.computeIfAbsent(
        new Key(hostDevice, hostInode), unused -> FIRST_NUMBER + guestNumbers.size());
  }

  /** Gives the guest number and the birth time of a file to the file that replaces it. */
  public void replaceInode(long hostDevice, long oldInode, long newInode) {
    for (Map<Key, Long> values : List.of(guestNumbers, birthTimes)) {
      Long value = values.remove(new Key(hostDevice, oldInode));
      if (value != null) {
        values.put(new Key(hostDevice, newInode), value);
      }
    }
  }
}
