package isofarm.target.sql.server;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Initializes and starts MariaDB. */
public final class MariadbCommands extends InnodbCommands {
  @Override
  String getServerProgramName() {
    return "mariadbd";
  }

  @Override
  List<String> listVendorOptions() {
    // A long deadlock report would displace the waiters from the output that the probe reads.
    return List.of("--innodb-deadlock-report=off", "--innodb-log-file-size=8M", "--debug-no-sync");
  }

  @Override
  public Map<String, String> getSyncSettings() {
    Map<String, String> settings = new TreeMap<>(super.getSyncSettings());
    settings.put("debug-no-sync", "0");
    // With a binary log, recovery takes the outcome of a commit from it.
    settings.put("sync-binlog", "1");
    return settings;
  }

  @Override
  public List<List<String>> listInitCommands(
      ProgramFinder programs, Path template, Path accountFile, Map<String, String> settings) {
    return List.of(
        buildCommand(
            programs.findProgram("mariadb-install-db"),
            template.toString(),
            List.of("--skip-test-db", "--skip-name-resolve", "--tmpdir=" + template),
            settings));
  }
}
