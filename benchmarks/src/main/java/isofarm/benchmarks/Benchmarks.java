package isofarm.benchmarks;

import isofarm.benchmarks.baseline.BaselineCommand;
import isofarm.benchmarks.checker.CheckerBenchmark;
import isofarm.benchmarks.coordinator.CoordinatorBenchmark;
import isofarm.benchmarks.databases.AnomalyTableBenchmark;
import isofarm.benchmarks.databases.SqlSpeedBenchmark;
import isofarm.benchmarks.execution.CommandsBenchmark;
import isofarm.benchmarks.execution.OneCoreBenchmark;
import isofarm.benchmarks.execution.SnapshotBenchmark;
import isofarm.benchmarks.fault.CheckRecordCommand;
import isofarm.benchmarks.fault.ObserveCommand;
import isofarm.benchmarks.fault.UploadCommand;
import isofarm.benchmarks.grouping.GroupingBenchmark;
import isofarm.benchmarks.search.SearchBenchmark;
import isofarm.benchmarks.shrinker.CaseBenchmark;
import isofarm.benchmarks.shrinker.KillBenchmark;
import isofarm.benchmarks.shrinker.LargeHistoryBenchmark;
import isofarm.cli.CommandRunner;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The registry and entry point of the benchmarks. */
@Command(name = "benchmarks/run", scope = ScopeType.INHERIT, mixinStandardHelpOptions = true)
public final class Benchmarks {
  private Benchmarks() {}

  /** Returns the launcher of the packaged product. */
  public static Path getLauncher() {
    return Path.of(System.getProperty("isofarm.home"), "bin", "isofarm");
  }

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new Benchmarks());
    // Campaigns.
    commandLine.addSubcommand(new CampaignBenchmark());
    // Checker.
    commandLine.addSubcommand(new CheckerBenchmark());
    // Execution.
    commandLine.addSubcommand(new OneCoreBenchmark());
    commandLine.addSubcommand(new CommandsBenchmark());
    commandLine.addSubcommand(new SnapshotBenchmark());
    // Search.
    commandLine.addSubcommand(new SearchBenchmark());
    commandLine.addSubcommand(new BaselineCommand());
    // Shrinker.
    commandLine.addSubcommand(new GroupingBenchmark());
    commandLine.addSubcommand(new CaseBenchmark());
    commandLine.addSubcommand(new KillBenchmark());
    commandLine.addSubcommand(new LargeHistoryBenchmark());
    // Real databases.
    commandLine.addSubcommand(new AnomalyTableBenchmark());
    commandLine.addSubcommand(new SqlSpeedBenchmark());
    // Coordinator.
    commandLine.addSubcommand(new CoordinatorBenchmark());
    // Fault check.
    commandLine.addSubcommand(new ObserveCommand());
    commandLine.addSubcommand(new UploadCommand());
    commandLine.addSubcommand(new CheckRecordCommand());
    System.exit(CommandRunner.executeCommand(commandLine, arguments));
  }
}
