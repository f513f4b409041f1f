package isofarm.config;

import java.util.List;

/** The connections that a build-up may open beyond a run's sessions. */
public final class ExtraSessions {
  /** The name under which {@code disabled_features} makes {@code sessions} a strict limit. */
  static final String FEATURE_NAME = "extra-sessions";

  /** Crosses a threshold of 256, and stays far below the usual limit of 1,024 open files. */
  private static final int SHIM_SESSION_COUNT = 300;

  /** PostgreSQL accepts 100 connections by default, and the other servers more. */
  private static final int SQL_SESSION_COUNT = 50;

  private ExtraSessions() {}

  /** Returns 0 if the campaign or its server may limit the connections. */
  public static int countSessions(Campaign campaign) {
    TargetSpec target = campaign.target();
    if (!campaign.search().sessions().equals(SessionRange.DEFAULT)
        || campaign.search().disabledFeatures().contains(FEATURE_NAME)
        || target.settings().containsKey("max_connections")
        || target.protocol() == Protocol.JDBC
        || target.nodes() > 1
        || !target.faults().isEmpty()) {
      return 0;
    }
    return target.protocol() == Protocol.RESP ? SHIM_SESSION_COUNT : SQL_SESSION_COUNT;
  }

  /** Returns {@code campaign} with at most {@code sessionLimit} sessions, and no extra ones. */
  public static Campaign limitSessions(Campaign campaign, int sessionLimit) {
    SearchSettings search = campaign.search().withDisabledFeatures(List.of(FEATURE_NAME));
    SessionRange range = search.sessions();
    return campaign.withSearch(
        new SearchSettings(
            new SessionRange(
                Math.min(range.minimum(), sessionLimit), Math.min(range.maximum(), sessionLimit)),
            search.strategy(),
            search.raceShare(),
            search.operations(),
            search.disabledFeatures(),
            search.clientCommand()));
  }
}
