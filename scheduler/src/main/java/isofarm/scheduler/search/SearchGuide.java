package isofarm.scheduler.search;

import isofarm.config.Campaign;
import isofarm.config.InvalidInputException;
import isofarm.config.SessionRange;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** Chooses the parameters of a campaign's runs. Not thread-safe. */
public final class SearchGuide {
  private final Campaign campaign;
  private int patternCount;

  public SearchGuide(Campaign campaign) {
    this.campaign = campaign;
  }

  /** Throws {@link InvalidInputException} unless {@code name} is a strategy's name. */
  public static void validateStrategy(String name) {
    if (!name.equals("portfolio") && !name.equals("free")) {
      throw new InvalidInputException("unknown strategy '" + name + "'");
    }
  }

  public RunParameters chooseParameters(long seed) {
    SessionRange sessions = campaign.search().sessions();
    return new RunParameters(
        RunParameters.FORMAT,
        campaign.search().strategy(),
        new SplittableRandom(seed).nextInt(sessions.minimum(), sessions.maximum() + 1),
        Objects.requireNonNullElse(campaign.search().operations(), 2_000),
        Duration.ofMinutes(2),
        1,
        0,
        Map.of());
  }

  public void acceptFeedback(RunParameters parameters, RunFeedback feedback) {
    patternCount = Math.max(patternCount, feedback.operationCount());
  }

  public CoverageSummary summarizeCoverage() {
    return new CoverageSummary(patternCount);
  }
}
