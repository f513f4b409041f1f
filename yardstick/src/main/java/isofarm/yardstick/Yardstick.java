package isofarm.yardstick;

import static java.util.stream.Collectors.joining;

import isofarm.base.Durations;
import isofarm.base.Json;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.CampaignOptions;
import isofarm.yardstick.catalog.Catalog;
import isofarm.yardstick.catalog.ScreenedMutant;
import isofarm.yardstick.evaluation.RunCommand;
import isofarm.yardstick.evaluation.Score;
import isofarm.yardstick.evaluation.Shard;
import isofarm.yardstick.evaluation.Summary;
import isofarm.yardstick.mutation.MutantEnumerator;
import isofarm.yardstick.screening.MutantScreening;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The command line. */
@Command(
    name = "yardstick",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = RunCommand.class)
public final class Yardstick {
  private Yardstick() {}

  public static void main(String[] arguments) {
    // The libraries log nothing here, and SLF4J would warn about that.
    System.setProperty("slf4j.internal.verbosity", "ERROR");
    System.exit(
        new CommandLine(new Yardstick())
            .registerConverter(Build.class, Build::parseName)
            .registerConverter(Shard.class, Shard::parseShard)
            .registerConverter(Duration.class, Durations::parseDuration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(name = "list", description = "Print the bugs that `draw` chooses from.")
  void printBugs() {
    Catalog.listBugs().forEach(System.out::println);
  }

  @Command(name = "draw", description = "Print one job for each scenario, seed and engine.")
  void printJobs(
      @Parameters(paramLabel = "SCENARIO", arity = "1..*", description = "${COMPLETION-CANDIDATES}")
          List<Scenario> scenarios,
      @Option(names = "--first-seed", paramLabel = "SEED", defaultValue = "1") int firstSeed,
      @Option(names = "--seeds", paramLabel = "COUNT", defaultValue = "5") int seedCount,
      @Option(names = "--engines", paramLabel = "ENGINE", split = ",")
          @Nullable List<String> engines)
      throws IOException {
    for (Scenario scenario : scenarios) {
      for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
        for (String engine : engines == null ? scenario.listDefaultEngines() : engines) {
          System.out.println(
              scenario.drawJob(engine, seed).stream().map(Build::formatName).collect(joining(",")));
        }
      }
    }
  }

  @Command(name = "campaign", description = "Write a build's campaign file and bundle to DIR.")
  void writeCampaign(
      @Parameters(paramLabel = "BUILD", description = "ENGINE-clean, or bugs joined by +.")
          Build build,
      @Parameters(paramLabel = "DIR") Path directory,
      @Mixin CampaignOptions options)
      throws IOException {
    System.out.println(options.writeCampaign(build, directory));
  }

  @Command(name = "summarize", description = "Merge score files, and print their tables.")
  void printSummary(@Parameters(paramLabel = "SCORES", arity = "1..*") List<Path> scoreFiles)
      throws IOException {
    var scores = new ArrayList<Score>();
    for (String line : readLines(scoreFiles)) {
      scores.add(Json.MAPPER.readValue(line, Score.class));
    }
    System.out.print(new Summary(scores).formatTables());
  }

  @Command(
      name = "screen",
      description = "Test each mutant of h2 or je, and print those that fail.")
  void screenMutants(
      @Parameters(paramLabel = "ENGINE") String engine,
      @Option(names = "--shard", paramLabel = "I/N", defaultValue = "0/1") Shard shard)
      throws IOException {
    List<String> names = shard.selectItems(MutantEnumerator.listMutantNames(engine));
    System.err.println("Screening " + names.size() + " mutants");
    var screening = new MutantScreening(engine);
    for (String name : names) {
      screening.screenMutant(name).map(ScreenedMutant::formatLine).ifPresent(System.out::println);
    }
  }

  @Command(name = "merge-mutants", description = "Print mutants.tsv, from outputs of `screen`.")
  void mergeMutants(@Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files)
      throws IOException {
    MutantScreening.removeDuplicates(
            readLines(files).stream().map(ScreenedMutant::parseLine).toList())
        .forEach(mutant -> System.out.println(mutant.formatLine()));
  }

  private static List<String> readLines(List<Path> files) throws IOException {
    var lines = new ArrayList<String>();
    for (Path file : files) {
      lines.addAll(Files.readAllLines(file));
    }
    return lines;
  }
}
