package isofarm.target.sql.server;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What the command lines of MySQL and MariaDB have in common. */
abstract class InnodbCommands implements ServerCommands {
  private static final List<String> STORAGE_OPTIONS =
      List.of(
          "--innodb-buffer-pool-size=8M",
          "--innodb-flush-log-at-trx-commit=0",
          "--innodb-doublewrite=0",
          "--innodb-use-native-aio=0",
          // Background statistics would make query plans, and so locks, differ between runs.
          "--innodb-stats-persistent=0");

  abstract String getServerProgramName();

  /** Returns the options of both initialization and the server that only this vendor has. */
  abstract List<String> listVendorOptions();

  @Override
  public Map<String, String> getDurableSettings() {
    return Map.of("innodb-flush-log-at-trx-commit", "2", "innodb-doublewrite", "1");
  }

  @Override
  public Map<String, String> getSyncSettings() {
    return Map.of("innodb-flush-log-at-trx-commit", "1");
  }

  /**
   * The server runs this at every start. MariaDB keeps its accounts in Aria tables, which survive
   * no torn page, so only the first start changes them, and it leaves no dirty page.
   */
  @Override
  public String formatAccountFile(String password) {
    String account = USER + "@'127.0.0.1'";
    return """
        SET @has_account = EXISTS(SELECT 1 FROM mysql.user WHERE user = '%1$s' AND host = '127.0.0.1');
        CREATE USER IF NOT EXISTS %2$s IDENTIFIED BY '%3$s';
        SET @grant_text = IF(@has_account, 'DO 0', '%4$s');
        PREPARE grant_statement FROM @grant_text;
        EXECUTE grant_statement;
        CREATE DATABASE IF NOT EXISTS %5$s;
        FLUSH TABLES;
        """
        .formatted(
            USER,
            account,
            password,
            ("GRANT ALL ON *.* TO " + account).replace("'", "''"),
            getDatabaseName());
  }

  @Override
  public List<String> buildServerCommand(
      ProgramFinder programs, Path accountFile, Map<String, String> settings) {
    return buildCommand(
        programs.findProgram(getServerProgramName()),
        "{data_dir}",
        List.of(
            "--port={port}",
            "--bind-address=127.0.0.1",
            "--socket=",
            "--skip-name-resolve",
            "--tmpdir={data_dir}",
            "--init-file=" + accountFile),
        settings);
  }

  final List<String> buildCommand(
      String program, String dataDirectory, List<String> options, Map<String, String> settings) {
    List<String> command =
        new ArrayList<>(List.of(program, "--no-defaults", "--datadir=" + dataDirectory));
    command.addAll(STORAGE_OPTIONS);
    command.addAll(listVendorOptions());
    command.addAll(options);
    settings.forEach((name, value) -> command.add("--" + name + "=" + value));
    return command;
  }
}
