package isofarm.report.ci;

import isofarm.api.report.GroupStatus;

/** A value of {@code --fail-on}: the groups that give exit code 1. */
public enum FailOn {
  NEW,
  REGRESSED,
  ANY;

  boolean matchesStatus(GroupStatus status) {
    return switch (this) {
      case NEW -> status == GroupStatus.NEW;
      case REGRESSED -> status == GroupStatus.REGRESSED;
      case ANY -> status.isFailing();
    };
  }
}
