package isofarm.benchmarks.search;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one campaign for each bug, variant and campaign seed. */
@Command(
    name = "search",
    showDefaultValues = true,
    description = "Statements and seconds to the first proof of each bug, by search strategy.")
public final class SearchBenchmark implements Callable<Integer> {
  @Option(
      names = "--variants",
      split = ",",
      description = "STRATEGY[/no-steering][/race][/PARAMETER=W:W:...]; ratios are to the first.")
  private List<String> variantNames = List.of("portfolio", "jepsen", "free", "uniform", "pct");

  @Option(names = "--set", description = "The stand-in's bug set: development or reserved.")
  private String bugSet = "development";

  @Option(names = "--bugs", description = "A regular expression that selects bugs by name.")
  private String bugPattern = ".*";

  @Option(names = "--standin-argument", description = "An additional argument of the stand-in.")
  private List<String> standinArguments = new ArrayList<>();

  @Option(names = "--campaign", description = "Measure this campaign's target, not the stand-in.")
  private @Nullable Path campaignFile;

  @Option(names = "--seeds", description = "Campaigns for each bug and variant.")
  private int seedCount = 10;

  @Option(names = "--first-seed", description = "The first campaign seed.")
  private long firstSeed = 1;

  @Option(names = "--limit", description = "Statements after which a campaign is a miss.")
  private long statementLimit = 300_000;

  @Option(names = "--sightings", description = "Report the mean cost of this many sightings.")
  private int sightingCount = 1;

  @Option(names = "--shrink", description = "Also time the first finding's confirmed case.")
  private boolean shrinks;

  @Option(names = "--cores", description = "Campaigns that run at once.")
  private int coreCount = 8;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Subject> subjects = listSubjects();
    List<Variant> variants = variantNames.stream().map(Variant::parseVariant).toList();
    Trial.Goal goal = new Trial.Goal(sightingCount, statementLimit, shrinks);
    Path workDirectory = Files.createTempDirectory("search-benchmark");
    List<Callable<TrialResult>> jobs = new ArrayList<>();
    // Variants alternate, so that a change in the machine's load affects them equally.
    for (long offset = 0; offset < seedCount; offset++) {
      for (Subject subject : subjects) {
        for (Variant variant : variants) {
          long seed = firstSeed + offset;
          jobs.add(() -> new Trial(subject, variant, seed, goal).runTrial(workDirectory));
        }
      }
    }
    ResultTables tables = new ResultTables(subjects, variants, PinnedPool.runJobs(jobs, coreCount));
    Files.delete(workDirectory);
    tables.printTable("Statements to a proof", "%,.0f", TrialResult::statementCount);
    tables.printTable("Seconds to a proof", "%.2f", TrialResult::proofSeconds);
    if (shrinks) {
      tables.printTable("Seconds to a published case", "%.1f", TrialResult::caseSeconds);
    }
    return 0;
  }

  private List<Subject> listSubjects() throws IOException {
    if (campaignFile != null) {
      Campaign campaign = CampaignFile.readCampaign(campaignFile);
      return List.of(new Subject(campaign.name(), bugSet, true, campaign));
    }
    List<Subject> subjects =
        Subject.listStandinBugs(standinArguments).stream()
            .filter(subject -> subject.set().equals(bugSet) && subject.name().matches(bugPattern))
            .toList();
    if (subjects.isEmpty()) {
      throw new InvalidInputException("no bug of set " + bugSet + " matches " + bugPattern);
    }
    return subjects;
  }
}
