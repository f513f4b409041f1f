package isofarm.target.sql.server;

import isofarm.base.InvalidInputException;
import isofarm.config.ExecutionRules;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.target.DeploymentConnector;
import isofarm.target.Server;
import isofarm.target.StartSeed;
import isofarm.target.sandbox.SandboxCommand;
import isofarm.target.sandbox.SandboxLauncher;
import isofarm.target.sql.dialect.Endpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts servers in sandboxes, on copies of a template that a sandbox has initialized too. */
public final class SandboxSqlServers implements SqlServers {
  /**
   * Nothing outside a sandbox can reach its ports, and a random password would change the
   * execution.
   */
  private static final String PASSWORD = "sandbox";

  private static final Path ACCOUNT_FILE =
      SandboxLauncher.TEMPLATE_DIRECTORY.resolveSibling("account");

  private final ServerCommands commands;
  private final SandboxLauncher launcher;
  private final ProgramFinder programs;
  private final Map<String, String> settings;
  private final ReentrantLock commandLock = new ReentrantLock();
  private @Nullable SandboxCommand command;

  public SandboxSqlServers(TargetSpec spec, ServerCommands commands, SandboxLauncher launcher) {
    if (spec.protocol() == Protocol.H2) {
      throw new InvalidInputException(ExecutionRules.H2_PROBLEM);
    }
    this.commands = commands;
    this.launcher = launcher;
    programs = new ProgramFinder(spec, launcher.getProcessLauncher().getWorkingDirectory());
    settings = commands.selectSettings(spec);
  }

  @Override
  public Endpoint getEndpoint(Server server) {
    return new Endpoint(
        server.getAddress(), commands.getDatabaseName(), ServerCommands.USER, PASSWORD, settings);
  }

  @Override
  public <T> T startServer(StartSeed seed, DeploymentConnector<T> connector)
      throws InterruptedException {
    return launcher.startDeployment(getCommand(), seed, connector);
  }

  /** The counterpart of {@link ServerCommands#cleanAfterKill}, which cannot run on the host. */
  private List<String> prependLockRemoval(List<String> words) {
    List<String> prefix =
        commands
            .findLockFileName()
            .map(name -> List.of("sh", "-c", "[ ! -e \"$0\" ] || rm \"$0\"; exec \"$@\"", name))
            .orElse(List.of());
    return Stream.concat(prefix.stream(), words.stream()).toList();
  }

  private SandboxCommand getCommand() throws InterruptedException {
    commandLock.lockInterruptibly();
    try {
      if (command == null) {
        Map<Path, String> files = Map.of(ACCOUNT_FILE, commands.formatAccountFile(PASSWORD));
        Path template =
            launcher.createTemplate(
                commands.listInitCommands(
                    programs, SandboxLauncher.TEMPLATE_DIRECTORY, ACCOUNT_FILE, settings),
                files);
        command =
            new SandboxCommand(
                SqlServerLauncher.prependDirectoryChange(
                    "{data_dir}",
                    prependLockRemoval(
                        commands.buildServerCommand(programs, ACCOUNT_FILE, settings))),
                Map.of(),
                template,
                files);
      }
      return command;
    } finally {
      commandLock.unlock();
    }
  }
}
