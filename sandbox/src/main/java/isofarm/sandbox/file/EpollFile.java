package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLERR;
import static isofarm.sandbox.file.PollEvents.POLLHUP;
import static isofarm.sandbox.file.PollEvents.POLLIN;

import isofarm.sandbox.linux.Libc;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An epoll instance over emulated files. */
public final class EpollFile extends VirtualFile {
  /** The size of a struct epoll_event. */
  public static final int EVENT_SIZE = 12;

  private static final int EPOLLONESHOT = 1 << 30;
  private static final int EPOLLET = 1 << 31;

  /** One registration. */
  public final class Item {
    private final VirtualFile file;
    private final int descriptor;
    private int events;
    private long userData;
    private boolean isCandidate;

    private Item(VirtualFile file, int descriptor) {
      this.file = file;
      this.descriptor = descriptor;
    }

    public void setEvents(int events, long userData) {
      this.events = events | POLLERR | POLLHUP;
      this.userData = userData;
      markCandidate(-1);
    }

    public void removeItem() {
      items.remove(this);
      candidates.remove(this);
      file.epollItems.remove(this);
    }

    void markCandidate(int changedEvents) {
      if ((changedEvents & events) != 0 && getReadyEvents() != 0) {
        if (!isCandidate) {
          isCandidate = true;
          candidates.add(this);
        }
        notifyWaiters(POLLIN);
      }
    }

    private int getReadyEvents() {
      return PollEvents.addSynonyms(file.getReadyEvents()) & events;
    }
  }

  private final Set<Item> items = new LinkedHashSet<>();

  /** The items that may be ready, in the order in which they became so. */
  private final ArrayDeque<Item> candidates = new ArrayDeque<>();

  private int firstReadyDescriptor = -1;

  /**
   * Returns the descriptor of the first event of the latest {@link #collectEvents} that had one.
   */
  public int getFirstReadyDescriptor() {
    return firstReadyDescriptor;
  }

  public Item addItem(VirtualFile file, int descriptor) {
    Item item = new Item(file, descriptor);
    items.add(item);
    file.epollItems.add(item);
    return item;
  }

  public @Nullable Item findItem(VirtualFile file, int descriptor) {
    for (Item item : file.epollItems) {
      if (item.descriptor == descriptor && items.contains(item)) {
        return item;
      }
    }
    return null;
  }

  /** Returns at most {@code maxCount} struct epoll_event, which end at the buffer's position. */
  public ByteBuffer collectEvents(int maxCount) {
    ByteBuffer buffer = Libc.createStructure(Math.min(maxCount, candidates.size()) * EVENT_SIZE);
    for (int remaining = candidates.size(); remaining > 0 && buffer.hasRemaining(); remaining--) {
      Item item = candidates.remove();
      int events = item.getReadyEvents();
      item.isCandidate = events != 0 && (item.events & (EPOLLET | EPOLLONESHOT)) == 0;
      if (item.isCandidate) {
        candidates.add(item);
      }
      if (events != 0) {
        firstReadyDescriptor = buffer.position() == 0 ? item.descriptor : firstReadyDescriptor;
        buffer.putInt(events).putLong(item.userData);
        if ((item.events & EPOLLONESHOT) != 0) {
          item.events = 0;
        }
      }
    }
    return buffer;
  }

  @Override
  public int getReadyEvents() {
    return candidates.stream().anyMatch(item -> item.getReadyEvents() != 0) ? POLLIN : 0;
  }

  @Override
  public void closeFile() {
    super.closeFile();
    List.copyOf(items).forEach(Item::removeItem);
  }
}
