package isofarm.jdbc;

import isofarm.shim.Shim;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The process of a {@code protocol: jdbc} instance. */
public final class JdbcShim {
  private static final long CONNECTION_RETRY_MILLIS = 20;

  private JdbcShim() {}

  /** Takes {@link JdbcOptions#formatArguments}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    JdbcOptions options = JdbcOptions.parseArguments(List.of(arguments), System.getenv());
    try {
      // Without a driver for the URL, waiting for the server would never end.
      DriverManager.getDriver(options.url());
      if (!options.isEmbedded()) {
        startServer(options);
      }
      Shim.serveStore(new JdbcStore(options), Integer.parseInt(options.port()));
    } catch (SQLException e) {
      System.err.println("cannot use target.url: " + e.getMessage());
      System.exit(1);
    }
  }

  /** Waits until the server accepts connections. This process exits when the server does. */
  private static void startServer(JdbcOptions options) throws IOException, InterruptedException {
    Process server = new ProcessBuilder(options.serverCommand()).inheritIO().start();
    var unused = server.onExit().thenRun(() -> Runtime.getRuntime().halt(server.exitValue()));
    Set<String> reportedErrors = new HashSet<>();
    while (true) {
      try {
        options.openConnection().close();
        return;
      } catch (SQLException e) {
        if (reportedErrors.add(String.valueOf(e.getMessage()))) {
          System.err.println("waiting for target.url: " + e.getMessage());
        }
        Thread.sleep(CONNECTION_RETRY_MILLIS);
      }
    }
  }
}
