package isofarm.coordinator.setup;

import static isofarm.sandbox.linux.Syscall.READ;

import isofarm.base.EnumNames;

/** What a token permits. The admin token also has the other roles. */
public enum Role {
  /** Submit and cancel campaigns, which start commands on workers, and administer the cluster. */
  ADMIN,
  /** Lease tasks, fetch bundles, and upload findings and results. */
  WORKER,
  /** Edit groups, accept builds and fetch bundles, and everything that {@link #READ} permits. */
  TRIAGE,
  /** Submit campaigns and cancel its own, and everything that {@link #READ} permits. */
  SUBMIT,
  /** Read status, reports, cases, metrics and the dashboard. */
  READ;

  public boolean includesRole(Role other) {
    return this == other || this == ADMIN || (this != WORKER && other == READ);
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
