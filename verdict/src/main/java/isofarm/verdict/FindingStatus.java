package isofarm.verdict;

/** A finding's state on the tested build. A group has the first status of one of its findings. */
public enum FindingStatus {
  /** It fails, no printed verdict covers it, and it had not passed before. */
  NEW,
  /** It fails after it had passed, and no printed verdict covers that return. */
  REGRESSED,
  /** It fails, and an earlier verdict or muting covers it or may do so. */
  STILL_FAILING,
  /** Its retest is missing, or decided nothing. */
  NEEDS_RETEST,
  /** Its retest gave only another failure. */
  OTHER_FAILURE,
  /** Replay cannot decide it, and too little fuzzing has followed. */
  AWAITING_LAPSE,
  /** It is absent, but no control has confirmed that. */
  ABSENT,
  FIXED,
  /** Replay cannot decide it, and enough fuzzing has not shown it again. */
  LAPSED,
  /** The model of the campaign allows it. */
  ALLOWED,
  /** It was not replayed, because another finding stands for it. */
  REPRESENTED;

  public boolean isFailing() {
    return this == NEW || this == REGRESSED || this == STILL_FAILING;
  }
}
