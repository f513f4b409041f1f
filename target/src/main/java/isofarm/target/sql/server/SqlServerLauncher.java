package isofarm.target.sql.server;

import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.DeploymentConnector;
import isofarm.target.Server;
import isofarm.target.StartSeed;
import isofarm.target.process.DirectoryCopy;
import isofarm.target.process.DirectoryInitializer;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.process.TargetProcess;
import isofarm.target.sql.dialect.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts servers on copies of a template directory, which the first start creates. Thread-safe. */
public final class SqlServerLauncher implements SqlServers {
  private final TargetSpec spec;
  private final ServerCommands commands;
  private final ProcessLauncher launcher;
  private final Map<String, String> settings;

  /** Any local user can reach a loopback port, and a superuser's SQL can write files. */
  private final String password = UUID.randomUUID().toString();

  private final ReentrantLock templateLock = new ReentrantLock();
  private @Nullable Template template;

  private record Template(Path directory, List<String> serverCommand) {}

  public SqlServerLauncher(TargetSpec spec, ServerCommands commands, ProcessLauncher launcher) {
    this.spec = spec;
    this.commands = commands;
    this.launcher = launcher;
    settings = commands.selectSettings(spec);
  }

  @Override
  public Endpoint getEndpoint(Server process) {
    return new Endpoint(
        process.getAddress(), commands.getDatabaseName(), ServerCommands.USER, password, settings);
  }

  @Override
  public <T> T startServer(StartSeed seed, DeploymentConnector<T> connector)
      throws InterruptedException {

    Template source = getTemplate();
    return launcher.startDeployment(
        source.serverCommand(),
        Map.of(),
        new DirectoryInitializer() {
          @Override
          public void initializeDirectory(Path dataDirectory)
              throws IOException, InterruptedException {
            DirectoryCopy.copyDirectory(source.directory(), dataDirectory);
          }

          @Override
          public void cleanAfterKill(Path dataDirectory) throws IOException, InterruptedException {
            commands.cleanAfterKill(dataDirectory);
          }
        },
        seed.omitsDiskFaults(),
        connector);
  }

  private Template getTemplate() throws InterruptedException {
    templateLock.lockInterruptibly();
    try {
      if (template == null) {
        template = createTemplate();
      }
      return template;
    } catch (IOException e) {
      throw new InconclusiveException("cannot initialize a data directory: " + e.getMessage(), e);
    } finally {
      templateLock.unlock();
    }
  }

  private Template createTemplate() throws IOException, InterruptedException {
    // The parent has the umask's permissions, as that of each data directory has.
    Path parent = Files.createDirectories(launcher.getDirectory().resolve("templates"));
    Path directory = Files.createTempDirectory(parent, "template-");
    Path accountFile =
        Files.createTempFile(
            launcher.getDirectory(), "account-", "", asFileAttribute(fromString("rw-------")));
    Files.writeString(accountFile, commands.formatAccountFile(password));
    ServerAccount.transferOwnership(directory);
    ServerAccount.transferOwnership(accountFile);

    ProgramFinder programs = new ProgramFinder(spec, launcher.getWorkingDirectory());
    List<String> serverCommand = commands.buildServerCommand(programs, accountFile, settings);
    List<List<String>> initCommands =
        commands.listInitCommands(programs, directory, accountFile, settings);
    ServerAccount account =
        ServerAccount.chooseAccount(
            parent,
            Stream.concat(Stream.of(directory.toString()), serverCommand.stream())
                .filter(word -> word.startsWith("/"))
                .toList());
    for (List<String> command : initCommands) {
      runInitCommand(account.wrapCommand(prependDirectoryChange(directory.toString(), command)));
    }
    return new Template(
        directory,
        account.wrapCommand(
            prependDirectoryChange("{data_dir}", prependSignalTranslation(serverCommand))));
  }

  /**
   * Turns the SIGTERM that stops every target into the signal that suits this server. The shell
   * reaps the server before it exits, because the init process of a container may not.
   */
  private List<String> prependSignalTranslation(List<String> command) {
    String script = "trap 'kill -$0 $!; wait $!; exit' TERM; \"$@\" & wait $!";
    String signal = commands.getStopSignal(launcher.keepsData());
    return Stream.concat(Stream.of("sh", "-c", script, signal), command.stream()).toList();
  }

  /** The server's account may be unable to enter the campaign's directory. */
  static List<String> prependDirectoryChange(String directory, List<String> command) {
    return Stream.concat(Stream.of("env", "--chdir=" + directory), command.stream()).toList();
  }

  private void runInitCommand(List<String> command) throws IOException, InterruptedException {
    try (TargetProcess process =
        launcher.startProcess(command, Map.of(), DirectoryInitializer.EMPTY)) {
      OptionalInt exitCode = process.awaitExit(spec.startTimeout());
      if (exitCode.isEmpty() || exitCode.getAsInt() != 0) {
        String cause =
            exitCode.isEmpty()
                ? "took over " + Durations.formatDuration(spec.startTimeout()) + " (start_timeout)"
                : "exited with code " + exitCode.getAsInt();
        throw new IOException("the command " + cause + process.describeCommandAndLog());
      }
    }
  }
}
