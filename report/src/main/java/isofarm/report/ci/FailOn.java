package isofarm.report.ci;

import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;

/** A value of {@code --fail-on}: the groups that give exit code 1. */
public enum FailOn {
  NEW,
  REGRESSED,
  INTRODUCED,
  ANY;

  boolean matchesGroup(GroupSummary group) {
    GroupStatus status = group.status();
    return switch (this) {
      case NEW -> status == GroupStatus.NEW;
      case REGRESSED -> status == GroupStatus.REGRESSED;
      case INTRODUCED -> Boolean.TRUE.equals(group.introduced());
      case ANY -> status.isFailing();
    };
  }
}
