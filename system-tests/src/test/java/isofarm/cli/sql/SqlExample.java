package isofarm.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.abort;

import isofarm.cli.IsofarmProcess;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The SQL campaigns under examples/. A missing server fails a test in CI and skips it elsewhere.
 */
enum SqlExample {
  POSTGRESQL("postgresql", "/opt/isofarm-databases/postgresql/bin/postgres"),
  POSTGRESQL_12_3("postgresql-12.3", "/opt/isofarm-databases/postgresql-12.3/bin/postgres"),
  MYSQL("mysql", "/opt/isofarm-databases/mysql/bin/mysqld"),
  MARIADB("mariadb", "/usr/sbin/mariadbd"),
  MARIADB_SNAPSHOT_ISOLATION("mariadb-snapshot-isolation", "/usr/sbin/mariadbd"),
  DERBY("derby", "/opt/isofarm-databases/jdbc/derby.jar"),
  HSQLDB("hsqldb", "/opt/isofarm-databases/jdbc/hsqldb.jar"),
  HSQLDB_OPERATIONS("hsqldb-operations", "/opt/isofarm-databases/jdbc/hsqldb.jar"),
  DUCKDB("duckdb", "/opt/isofarm-databases/jdbc/duckdb_jdbc.jar"),
  H2("h2", System.getProperty("java.home") + "/bin/java");

  /** Failsafe redirects System.err to a file, and prints no reason for a skipped test. */
  private static final PrintStream CONSOLE =
      new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);

  private final String fileName;
  private final String serverProgram;

  SqlExample(String name, String serverProgram) {
    fileName = name + ".yaml";
    this.serverProgram = serverProgram;
  }

  Path requireFile() {
    if (!Files.exists(Path.of(serverProgram))) {
      String message = serverProgram + " is not installed; run .ci/install-databases";
      if ("true".equals(System.getenv("CI"))) {
        throw new AssertionError(message);
      }
      CONSOLE.println("skipped: " + message);
      abort(message);
    }
    return IsofarmProcess.ROOT.resolve("examples").resolve(fileName);
  }

  Campaign requireCampaign() {
    return CampaignFile.readCampaign(requireFile());
  }
}
