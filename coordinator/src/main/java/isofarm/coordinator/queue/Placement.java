package isofarm.coordinator.queue;

/** The constraints on where a job runs. */
public interface Placement {
  /** Checks every constraint but that of {@link #hasFreeCores}. */
  boolean isPermitted(Assignment assignment);

  /** Returns whether the other slots of the assignment's worker leave enough cores for it. */
  boolean hasFreeCores(Assignment assignment);

  /** Counts an assignment that has no lease yet. */
  void addAssignment(Assignment assignment);
}
