package isofarm.coordinator.setup;

import isofarm.base.EnumNames;

/** What a token permits. The admin token also has the other roles. */
public enum Role {
  /** Submit and cancel campaigns, which start commands on workers, and administer the cluster. */
  ADMIN,
  /** Lease tasks, fetch bundles, and upload findings and results. */
  WORKER,
  /** Edit groups, accept builds and fetch bundles, and everything that {@link #READ} permits. */
  TRIAGE,
  /** Read status, reports, cases, metrics and the dashboard. */
  READ;

  public boolean includesRole(Role other) {
    return this == other || this == ADMIN || (this == TRIAGE && other == READ);
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
