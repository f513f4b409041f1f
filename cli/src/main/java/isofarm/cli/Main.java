package isofarm.cli;

import isofarm.cli.command.AcceptCommand;
import isofarm.cli.command.AdminCommand;
import isofarm.cli.command.BisectCommand;
import isofarm.cli.command.CancelCommand;
import isofarm.cli.command.CheckCommand;
import isofarm.cli.command.CoordinatorCommand;
import isofarm.cli.command.DoctorCommand;
import isofarm.cli.command.ExportCommand;
import isofarm.cli.command.FuzzCommand;
import isofarm.cli.command.GroupCommand;
import isofarm.cli.command.InitCommand;
import isofarm.cli.command.ProxyCommand;
import isofarm.cli.command.ReplayCaseCommand;
import isofarm.cli.command.ReportCommand;
import isofarm.cli.command.RetestCommand;
import isofarm.cli.command.RunCommand;
import isofarm.cli.command.ShrinkCommand;
import isofarm.cli.command.StatusCommand;
import isofarm.cli.command.SubmitCommand;
import isofarm.cli.command.WorkerCommand;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code isofarm} program. */
@Command(
    name = "isofarm",
    version = "isofarm 0.1.0",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpAutoWidth = true,
    description = "Finds, proves and shrinks isolation bugs in transactional databases.")
public final class Main {
  private Main() {}

  /** Returns the subcommands in the order of the help text. */
  private static Map<String, Class<?>> listSubcommands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    // One machine.
    commands.put("fuzz", FuzzCommand.class);
    commands.put("run", RunCommand.class);
    // Histories and cases.
    commands.put("check", CheckCommand.class);
    commands.put("replay", ReplayCaseCommand.class);
    commands.put("shrink", ShrinkCommand.class);
    commands.put("retest", RetestCommand.class);
    commands.put("bisect", BisectCommand.class);
    commands.put("export", ExportCommand.class);
    // A long-lived cluster.
    commands.put("worker", WorkerCommand.class);
    commands.put("submit", SubmitCommand.class);
    commands.put("status", StatusCommand.class);
    commands.put("report", ReportCommand.class);
    commands.put("cancel", CancelCommand.class);
    commands.put("init", InitCommand.class);
    commands.put("coordinator", CoordinatorCommand.class);
    commands.put("group", GroupCommand.class);
    commands.put("accept", AcceptCommand.class);
    commands.put("admin", AdminCommand.class);
    // Tools.
    commands.put("doctor", DoctorCommand.class);
    commands.put("proxy", ProxyCommand.class);
    commands.put("standin", StandinHelpCommand.class);
    commands.put("completion", AutoComplete.GenerateCompletion.class);
    return commands;
  }

  public static void main(String[] arguments) {
    Installation.selectNativeLibrary();
    CommandLine commandLine = new CommandLine(new Main());
    Map<String, Class<?>> commands = listSubcommands();
    // Building a subcommand's model takes reflection, so omit the ones that cannot be needed.
    if (arguments.length > 0
        && commands.containsKey(arguments[0])
        && !arguments[0].equals("completion")) {
      commands.keySet().retainAll(Set.of(arguments[0]));
    }
    commands.forEach(commandLine::addSubcommand);
    System.exit(
        CommandRunner.executeCommand(
            commandLine, arguments.length == 0 ? new String[] {"--help"} : arguments));
  }

  /** Lists {@code standin} in the help text. The launcher script runs it without this class. */
  @Command(description = "Run the stand-in database, whose bugs can be switched on.")
  static final class StandinHelpCommand {}

  /**
   * Ties this process to a parent that holds the other end of standard input, even if the parent is
   * killed.
   */
  @Option(names = "--exit-on-stdin-close", hidden = true, scope = ScopeType.INHERIT)
  void watchStandardInput(boolean isEnabled) {
    if (!isEnabled) {
      return;
    }
    Thread watcher =
        new Thread(
            () -> {
              try {
                Channels.newInputStream(new FileInputStream(FileDescriptor.in).getChannel())
                    .transferTo(OutputStream.nullOutputStream());
              } catch (ClosedByInterruptException e) {
                return;
              } catch (IOException e) {
                System.err.println("isofarm: standard input failed: " + e.getMessage());
              }
              System.exit(ExitCodes.INCONCLUSIVE);
            },
            ShutdownHooks.INPUT_THREAD_NAME);
    watcher.setDaemon(true);
    watcher.start();
  }
}
