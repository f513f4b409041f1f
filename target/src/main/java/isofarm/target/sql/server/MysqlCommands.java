package isofarm.target.sql.server;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Initializes and starts MySQL. */
public final class MysqlCommands extends InnodbCommands {
  /** The server allocates these performance_schema buffers, 190 MB in all, at each start. */
  private static final List<String> UNUSED_STATISTICS =
      List.of(
          "digests",
          "error",
          "accounts",
          "users",
          "hosts",
          "events-statements-history",
          "events-statements-history-long",
          "events-waits-history-long",
          "events-stages-history-long",
          "events-transactions-history-long");

  @Override
  String getServerProgramName() {
    return "mysqld";
  }

  @Override
  List<String> listVendorOptions() {
    return Stream.concat(
            Stream.of(
                // The second option replaces the first in 8.0.30.
                "--loose-innodb-log-file-size=4M",
                "--loose-innodb-redo-log-capacity=8M",
                "--innodb-flush-method=nosync",
                "--skip-log-bin",
                "--loose-mysqlx=0",
                "--tls-version="),
            UNUSED_STATISTICS.stream()
                .map(name -> "--loose-performance-schema-" + name + "-size=0"))
        .toList();
  }

  @Override
  public Map<String, String> getSyncSettings() {
    Map<String, String> settings = new TreeMap<>(super.getSyncSettings());
    settings.put("innodb-flush-method", "fsync");
    return settings;
  }

  @Override
  public List<List<String>> listInitCommands(
      ProgramFinder programs, Path template, Path accountFile, Map<String, String> settings) {
    return List.of(
        buildCommand(
            programs.findProgram(getServerProgramName()),
            template.toString(),
            List.of("--initialize"),
            settings));
  }
}
