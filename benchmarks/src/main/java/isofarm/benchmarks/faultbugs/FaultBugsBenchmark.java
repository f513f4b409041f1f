package isofarm.benchmarks.faultbugs;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.benchmarks.search.PinnedPool;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import isofarm.history.format.CaseFormat;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;

/**
 * One campaign with several bugs of an engine on. A bug is published if it alone explains a case.
 */
@Command(
    name = "fault-bugs",
    description =
        "The bugs that one campaign publishes with several bugs of a persistent engine on.")
public final class FaultBugsBenchmark implements Callable<Integer> {
  private record AttributedCase(Case published, List<Bug> bugs) {
    long countFaults() {
      return published.counterexample().steps().stream()
          .filter(step -> step.action().startsFault())
          .count();
    }

    String formatCase() {
      return String.format(
          Locale.ROOT,
          "%s in %s after %.0f s, %d operations, %d faults, %d of %d replays",
          published.id(),
          published.group(),
          published.publishedAfterSeconds(),
          published.counterexample().countOperations(),
          countFaults(),
          published.replays().hits(),
          published.replays().runs());
    }
  }

  @Option(names = "--engine", required = true, description = "durable or replicated.")
  private EngineKind engine = EngineKind.DURABLE;

  @Option(
      names = "--bugs",
      split = ",",
      description = "The bugs to turn on: names, development or reserved (default: none).")
  private List<String> bugNames = List.of();

  @Option(names = "--duration", description = "The deadline for cases (default: 3m).")
  private Duration duration = Duration.ofMinutes(3);

  @Option(
      names = "--out",
      required = true,
      description = "A new directory for the campaign and its report.")
  private Path directory = Path.of("");

  /** Further options of {@code isofarm run}. */
  @Unmatched private List<String> runArguments = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    FaultBuild build = new FaultBuild(engine, FaultBuild.parseBugs(bugNames, engine::equals));
    JsonNode report = build.runCampaign(directory, duration, runArguments, unused -> false);
    System.out.printf(
        "faults %s, %d cases, %d groups, %d pending findings%n",
        report.findValue("fault_counts"),
        report.get("cases").size(),
        report.get("groups").size(),
        report.get("pending").size());
    List<Callable<AttributedCase>> jobs =
        report
            .get("cases")
            .valueStream()
            .map(row -> directory.resolve("out").resolve(row.get("file").asText()))
            .<Callable<AttributedCase>>map(file -> () -> attributeCase(build, file, directory))
            .toList();
    List<AttributedCase> cases =
        PinnedPool.runJobs(jobs, Runtime.getRuntime().availableProcessors());
    build.bugs().forEach(bug -> printBug(bug, cases));
    return 0;
  }

  private static AttributedCase attributeCase(FaultBuild build, Path caseFile, Path directory)
      throws IOException, InterruptedException {
    Case published = CaseFormat.readCase(caseFile);
    List<Bug> bugs =
        new BugAttribution(
                build, published.counterexample().steps(), directory.resolve(published.id()))
            .listSufficientBugs();
    AttributedCase result = new AttributedCase(published, bugs);
    System.err.println(bugs.stream().map(Bug::getOptionName).toList() + " " + result.formatCase());
    return result;
  }

  private static void printBug(Bug bug, List<AttributedCase> cases) {
    List<AttributedCase> ownCases =
        cases.stream()
            .filter(attributed -> attributed.bugs().equals(List.of(bug)))
            .sorted(
                Comparator.comparingDouble(
                    attributed -> attributed.published().publishedAfterSeconds()))
            .toList();
    System.out.printf(
        "%-30s %d cases, %d not flaky, %d shared with other bugs%s%n",
        bug.getOptionName(),
        ownCases.size(),
        ownCases.stream()
            .filter(attributed -> attributed.published().label() != Label.FLAKY)
            .count(),
        cases.stream().filter(attributed -> attributed.bugs().contains(bug)).count()
            - ownCases.size(),
        ownCases.isEmpty() ? "" : "; first: " + ownCases.get(0).formatCase());
  }
}
