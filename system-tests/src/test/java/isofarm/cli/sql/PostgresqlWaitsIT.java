package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.target.sql.dialect.LockWait;
import isofarm.target.sql.dialect.PostgresqlDialect;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresqlWaitsIT {
  /** A function of the test reports the wait events, whichever version the server has. */
  @Test
  void bufferWaitsOfVersion19AreWaits(@TempDir Path directory) throws Exception {
    try (RunningServer server =
            new RunningServer(SqlExample.POSTGRESQL.requireCampaign().target(), directory);
        Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE FUNCTION public.pg_stat_get_activity(integer) RETURNS TABLE (wait_event text)
            LANGUAGE sql AS $$ SELECT (ARRAY['BufferCleanup', 'BufferShared',
              'BufferShareExclusive', 'BufferExclusive', 'BufferIo'])[$1] $$;
          SET search_path = public, pg_catalog
          """);

      assertThat(new PostgresqlDialect().probeWaits(connection, List.of(1L, 2L, 3L, 4L, 5L)))
          .extracting(LockWait::waiterId)
          .containsExactly(1L, 2L, 3L, 4L);
    }
  }
}
