package isofarm.search.plan;

import isofarm.config.Campaign;
import isofarm.config.Protocol;
import isofarm.config.SessionRange;
import isofarm.config.TargetSpec;

/**
 * What a run of rounds may spend.
 *
 * @param extraSessionCount how many connections a build-up may open beyond the run's sessions
 * @param sleepMillis the length of the run's one sleep
 */
public record PlanLimits(int operationCount, int extraSessionCount, int sleepMillis) {
  /** The name under which {@code disabled_features} makes {@code sessions} a strict limit. */
  private static final String EXTRA_SESSIONS = "extra-sessions";

  /** Crosses a threshold of 256, and stays far below the usual limit of 1,024 open files. */
  private static final int EXTRA_SHIM_SESSIONS = 300;

  /** PostgreSQL accepts 100 connections by default, and the other servers more. */
  private static final int EXTRA_SQL_SESSIONS = 50;

  /** Returns 0 if the campaign or its server may limit the connections. */
  public static int countExtraSessions(Campaign campaign) {
    TargetSpec target = campaign.target();
    if (!campaign.search().sessions().equals(SessionRange.DEFAULT)
        || campaign.search().disabledFeatures().contains(EXTRA_SESSIONS)
        || target.settings().containsKey("max_connections")
        || target.protocol() == Protocol.JDBC
        || target.nodes() > 1
        || !target.faults().isEmpty()) {
      return 0;
    }
    return target.protocol() == Protocol.RESP ? EXTRA_SHIM_SESSIONS : EXTRA_SQL_SESSIONS;
  }
}
