package isofarm.coordinator.queue;

/** The constraints on where a job runs. */
public interface Placement {
  boolean isPermitted(Assignment assignment);

  /** Counts an assignment that has no lease yet. */
  void addAssignment(Assignment assignment);
}
