package isofarm.benchmarks.search;

import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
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

  @Option(
      names = "--shrink",
      description = "Also shrink the first variant's first finding, for up to 60 s.")
  private boolean shrinks;

  @Option(
      names = "--disable",
      split = ",",
      description = "Optional features that runs must not use.")
  private List<String> disabledFeatures = new ArrayList<>();

  @Option(
      names = "--tsv",
      description =
          "Write bug, variant, seed, miss, statements, seconds, transactions and commit rate of each campaign.")
  private @Nullable Path tsvFile;

  @Option(names = "--cores", description = "Campaigns that run at once.")
  private int coreCount = 8;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Subject> subjects = listSubjects();
    List<Variant> variants = variantNames.stream().map(Variant::parseVariant).toList();
    Path workDirectory = Files.createTempDirectory("search-benchmark");
    List<Callable<TrialResult>> jobs = new ArrayList<>();
    // Variants alternate, so that a change in the machine's load affects them equally.
    for (long offset = 0; offset < seedCount; offset++) {
      for (Subject subject : subjects) {
        for (Variant variant : variants) {
          long seed = firstSeed + offset;
          Trial.Goal goal =
              new Trial.Goal(
                  sightingCount,
                  statementLimit,
                  shrinks && variant.equals(variants.get(0)),
                  disabledFeatures);
          jobs.add(() -> new Trial(subject, variant, seed, goal).runTrial(workDirectory));
        }
      }
    }
    List<TrialResult> results = PinnedPool.runJobs(jobs, coreCount);
    Files.delete(workDirectory);
    if (tsvFile != null) {
      Files.write(tsvFile, results.stream().map(TrialResult::formatTsvLine).toList());
    }
    ResultTables tables = new ResultTables(subjects, variants, results);
    tables.printTable("Statements to a proof", "%,.0f", TrialResult::statementCount);
    tables.printTable("Seconds to a proof", "%.2f", TrialResult::proofSeconds);
    if (sightingCount > 1) {
      tables.printTable("Coverage patterns", "%,.0f", TrialResult::patternCount);
    }
    if (shrinks) {
      ResultTables cases =
          new ResultTables(
              subjects,
              variants.subList(0, 1),
              results.stream().map(TrialResult::toCaseResult).toList());
      cases.printTable("Statements to a case", "%,.0f", TrialResult::statementCount);
      cases.printTable("Seconds to a case", "%.1f", TrialResult::proofSeconds);
    }
    tables.printTotals();
    return 0;
  }

  private List<Subject> listSubjects() throws IOException {
    if (campaignFile != null) {
      Campaign campaign = CampaignFile.readCampaign(campaignFile);
      return List.of(new Subject(campaign.name(), true, campaign, null));
    }
    List<Subject> subjects =
        Subject.listStandinBugs(standinArguments).stream()
            .filter(subject -> subject.name().matches(bugPattern))
            .toList();
    if (subjects.isEmpty()) {
      throw new InvalidInputException("no bug of the stand-in matches " + bugPattern);
    }
    return subjects;
  }
}
