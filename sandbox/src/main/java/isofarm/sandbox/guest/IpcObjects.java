package isofarm.sandbox.guest;

import java.util.Map;
import java.util.TreeMap;

/** The System V objects of an instance. The kernel keeps their state; a snapshot needs the list. */
public final class IpcObjects {
  /** The arguments of the shmget that created a segment. */
  public record Segment(long key, long size, long flags) {}

  /** By id, the shared memory segments that have not been removed. */
  public final Map<Integer, Segment> segments = new TreeMap<>();

  /** The kernel's own counter would not return to its value in a snapshot. */
  public int nextSegmentId;

  public boolean hasSemaphores;
}
