package isofarm.target.sql.server;

import isofarm.target.process.JavaCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.h2.Driver;

/** Initializes and starts H2: the jar in {@code bin_dir}, or else the one that has the driver. */
public final class H2Commands implements ServerCommands {
  @Override
  public Map<String, String> getDurableSettings() {
    return Map.of("WRITE_DELAY", "0");
  }

  @Override
  public Map<String, String> getSyncSettings() {
    return Map.of();
  }

  @Override
  public String formatAccountFile(String password) {
    return "SET PASSWORD '" + password + "';\n";
  }

  /** Some settings, such as COLLATION, apply only to a database without tables. */
  @Override
  public List<List<String>> listInitCommands(
      ProgramFinder programs, Path template, Path accountFile, Map<String, String> settings) {
    StringBuilder url = new StringBuilder("jdbc:h2:" + template.resolve(getDatabaseName()));
    settings.forEach((name, value) -> url.append(';').append(name).append('=').append(value));
    List<String> command =
        buildJavaCommand(programs, "-XX:ArchiveClassesAtExit=", "org.h2.tools.RunScript");
    command.addAll(
        List.of("-url", url.toString(), "-user", USER, "-script", accountFile.toString()));
    return List.of(command);
  }

  @Override
  public List<String> buildServerCommand(
      ProgramFinder programs, Path accountFile, Map<String, String> settings) {
    List<String> command =
        buildJavaCommand(programs, "-XX:SharedArchiveFile=", "org.h2.tools.Server");
    command.addAll(List.of("-tcp", "-tcpPort", "{port}", "-baseDir", "{data_dir}"));
    return command;
  }

  /** Initialization leaves a class data archive in the template, which shortens each start. */
  private static List<String> buildJavaCommand(
      ProgramFinder programs, String archiveOption, String mainClass) {
    Path jar =
        programs.findInBinDirectory("h2*.jar").orElseGet(() -> JavaCommand.findJar(Driver.class));
    List<String> options = new ArrayList<>(List.of("-Dh2.bindAddress=127.0.0.1"));
    // A runtime without its own base archive refuses to write one on top.
    if (System.getProperty("java.vm.info", "").contains("sharing")) {
      options.add(archiveOption + "classes.jsa");
    }
    return JavaCommand.buildCommand(options, List.of(jar), mainClass);
  }
}
