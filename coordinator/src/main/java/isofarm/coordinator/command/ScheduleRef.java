package isofarm.coordinator.command;

import isofarm.api.finding.ScheduleSize;

/** A schedule in the blob store. */
public record ScheduleRef(String hash, ScheduleSize size) {
  public boolean isSmallerThan(ScheduleRef other) {
    return size.isSmallerThan(other.size);
  }
}
