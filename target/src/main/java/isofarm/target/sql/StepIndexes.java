package isofarm.target.sql;

import isofarm.config.sql.SqlSchema;
import java.util.UUID;

/** Tells the indexes that steps created on an attached server from the user's, by their names. */
final class StepIndexes {
  private static final String NAME_PREFIX = "isofarm_step_";

  /** A cancelled REINDEX CONCURRENTLY leaves a copy with the suffix _ccnew or _ccold. */
  private static final String PRIMARY_KEY_COPY_PREFIX = SqlSchema.TABLE + "_pkey_cc";

  private StepIndexes() {}

  static String createName() {
    return NAME_PREFIX + UUID.randomUUID().toString().replace("-", "");
  }

  static boolean isCreatedByStep(String indexName) {
    return indexName.startsWith(NAME_PREFIX) || indexName.startsWith(PRIMARY_KEY_COPY_PREFIX);
  }
}
