package isofarm.coordinator.setup;

import isofarm.base.EnumNames;

/** What a token permits. The admin token also has the other two roles. */
public enum Role {
  /** Submit and cancel campaigns, which start commands on workers, and administer the cluster. */
  ADMIN,
  /** Lease tasks, fetch bundles, and upload findings and results. */
  WORKER,
  /** Read status, reports, cases, metrics and the dashboard. */
  READ;

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
