package isofarm.verdict;

/** What a series of replays showed. Of several series on one build, the first constant holds. */
public enum ReplayOutcome {
  /** The model, or a corrected rule of the checker, allows the recorded history. */
  ALLOWED,
  /** A replay gave the signature of the finding. */
  REPRODUCED,
  /** Enough replays executed the trigger and passed, and no control contradicted them. */
  ABSENT,
  /** The schedule failed only with another signature. */
  OTHER_FAILURE,
  /** The build lacks a feature, task, fault, node or setting that the schedule needs. */
  UNSUPPORTED,
  /** No replay failed, but the schedule fails too rarely on its own build to show absence. */
  UNDECIDABLE,
  /** The series decided nothing, for example because the build did not start. */
  UNUSABLE
}
