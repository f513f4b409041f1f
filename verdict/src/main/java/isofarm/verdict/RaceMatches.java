package isofarm.verdict;

import java.util.Optional;

/** The results of the experiments that decide whether two causes are forms of one race. */
public interface RaceMatches {
  /** Returns whether the experiment can match two causes that are not races of one kind. */
  boolean isComparable(String cause, String mutedCause);

  /** Returns nothing if the experiment has yet to run on {@code build}. */
  Optional<MatchOutcome> findOutcome(BuildId build, String cause, String mutedCause);
}
