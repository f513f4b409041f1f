package isofarm.target.sql.channel;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.target.Transport;
import isofarm.target.host.NativeTransport;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class JdbcChannelTest {
  @Test
  void disconnectWaitsForTheOutstandingCallAndTheClose() throws Exception {
    try (Transport transport = new NativeTransport();
        Connection connection = DriverManager.getConnection("jdbc:h2:mem:");
        JdbcChannel channel = new JdbcChannel(connection, transport)) {
      channel.sendSql("SELECT SUM(x) FROM SYSTEM_RANGE(1, 1000000)");
      channel.disconnect(Duration.ofMinutes(1));

      assertThat(connection.isClosed()).isTrue();
    }
  }
}
