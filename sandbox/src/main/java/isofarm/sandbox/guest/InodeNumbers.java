package isofarm.sandbox.guest;

import java.util.HashMap;
import java.util.Map;

/**
 * The inode numbers that guests see, in the order of first use. The host's differ between machines
 * and after a restore.
 */
public final class InodeNumbers {
  private static final long FIRST_NUMBER = 100;

  private record Key(long device, long inode) {}

  private final Map<Key, Long> guestNumbers = new HashMap<>();

  public long getGuestNumber(long hostDevice, long hostInode) {
    return guestNumbers.computeIfAbsent(
        new Key(hostDevice, hostInode), unused -> FIRST_NUMBER + guestNumbers.size());
  }

  /** Gives the guest number of a file to the file that replaces it. */
  public void replaceInode(long hostDevice, long oldInode, long newInode) {
    Long number = guestNumbers.remove(new Key(hostDevice, oldInode));
    if (number != null) {
      guestNumbers.put(new Key(hostDevice, newInode), number);
    }
  }
}
