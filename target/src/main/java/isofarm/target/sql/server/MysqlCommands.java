package isofarm.target.sql.server;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Initializes and starts MySQL. */
public final class MysqlCommands extends InnodbCommands {
  @Override
  String getServerProgramName() {
    return "mysqld";
  }

  @Override
  List<String> listVendorOptions() {
    return List.of(
        "--innodb-redo-log-capacity=8M",
        "--innodb-flush-method=nosync",
        "--skip-log-bin",
        "--loose-mysqlx=0",
        "--tls-version=");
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
