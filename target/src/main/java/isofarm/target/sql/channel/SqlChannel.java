package isofarm.target.sql.channel;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Sends SQL text on one connection, and receives its result without blocking. */
public interface SqlChannel extends AutoCloseable {
  /** Sends {@code sql}, which may hold several statements. No result may be outstanding. */
  void sendSql(String sql);

  /** Returns the result of the latest text once, or null while it is incomplete. */
  @Nullable SqlResult pollResult();

  /** Closes the connection, and waits up to {@code timeout} for the server to close its end. */
  default void disconnect(Duration timeout) throws InterruptedException {
    close();
  }

  @Override
  void close();
}
