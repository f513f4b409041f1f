package isofarm.verdict;

import java.util.Optional;

/** The results of the experiments that decide whether two causes are forms of one race. */
public interface RaceMatches {
  /** Returns nothing if the experiment has yet to run on {@code build}. */
  Optional<MatchOutcome> findOutcome(BuildId build, String cause, String mutedCause);
}
