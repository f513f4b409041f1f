package isofarm.target.jdbc;

import static java.util.Objects.requireNonNull;

import isofarm.base.InvalidInputException;
import isofarm.config.JdbcSpec;
import isofarm.config.TargetSpec;
import isofarm.config.sql.JdbcDialect;
import isofarm.jdbc.JdbcOptions;
import isofarm.jdbc.JdbcShim;
import isofarm.shim.Shim;
import isofarm.target.process.JavaCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Builds the command that serves a JDBC database over the target protocol. */
public final class JdbcCommand {
  private static final Pattern CLIENT_PORT = Pattern.compile("\\{(?:port|client_port(:\\d+))}");

  private JdbcCommand() {}

  public static List<String> buildCommand(TargetSpec target) {
    JdbcSpec jdbc = requireNonNull(target.jdbc());
    JdbcDialect dialect = JdbcDialect.forSpec(jdbc, target.listInjectedFaults());
    List<Path> classPath =
        new ArrayList<>(
            List.of(JavaCommand.findJar(JdbcShim.class), JavaCommand.findJar(Shim.class)));
    jdbc.driver().forEach(jar -> classPath.add(resolveJar(target, jar)));
    List<String> command =
        JavaCommand.buildCommand(dialect.javaOptions(), classPath, JdbcShim.class.getName());
    command.addAll(createOptions(target).formatArguments());
    return command;
  }

  /** Returns the variables that the command needs, which override those of {@code target}. */
  public static Map<String, String> buildEnvironment(TargetSpec target) {
    Map<String, String> environment = new TreeMap<>(target.env());
    environment.replaceAll((name, value) -> renamePort(value));
    environment.putAll(createOptions(target).formatEnvironment());
    return environment;
  }

  private static JdbcOptions createOptions(TargetSpec target) {
    JdbcSpec jdbc = requireNonNull(target.jdbc());
    JdbcDialect dialect = JdbcDialect.forSpec(jdbc, target.listInjectedFaults());
    Map<String, String> settings = new TreeMap<>(dialect.properties());
    settings.putAll(target.settings());
    return new JdbcOptions(
        "{port}",
        renamePort(jdbc.url()),
        settings,
        dialect.statements(),
        dialect.abortErrors(),
        target.substituteSettings().stream().map(JdbcCommand::renamePort).toList());
  }

  private static Path resolveJar(TargetSpec target, String jar) {
    Path path = Path.of(target.directory()).resolve(jar).normalize();
    if (!Files.exists(path)) {
      throw new InvalidInputException("target.driver: no such file: " + path);
    }
    return path;
  }

  /** The campaign's {port} is the database's, whereas an instance's is the target protocol's. */
  private static String renamePort(String text) {
    return CLIENT_PORT.matcher(text).replaceAll("{port:jdbc$1}");
  }
}
