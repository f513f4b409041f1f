package isofarm.yardstick;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
    scope = ScopeType.INHERIT,
    subcommands = RunCommand.class)
public final class Yardstick {
  private Yardstick() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Yardstick())
            .registerConverter(Build.class, Catalog::findBuild)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(
      name = "list",
      description = "Print the builds of a part, and the bugs of each combination.")
  void printBuilds(
      @Option(
              names = "--part",
              defaultValue = "development",
              description = "development (default) or reserved.")
          Part part) {
    Catalog.listCleanBuilds().forEach(build -> System.out.println(build.name()));
    for (Build build : Catalog.listBuilds(part)) {
      List<String> bugNames = build.bugNames();
      System.out.println(
          build.name() + (bugNames.size() > 1 ? "\t" + String.join(" ", bugNames) : ""));
    }
  }

  @Command(name = "campaign", description = "Print the campaign file of a build.")
  void printCampaign(
      @Parameters(paramLabel = "BUILD", description = "A listed build, or bugs joined by +.")
          Build build,
      @Mixin CampaignOptions options) {
    System.out.print(options.formatCampaign(build));
  }

  @Command(
      name = "summarize",
      description = "Print the summary of the score files of several runs.")
  void printSummary(@Parameters(paramLabel = "SCORES", arity = "1..*") List<Path> scoreFiles)
      throws IOException {
    System.out.print(new Summary(Score.readScores(scoreFiles)).formatTable());
  }
}
