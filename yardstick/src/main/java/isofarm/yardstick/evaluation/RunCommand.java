package isofarm.yardstick.evaluation;

import isofarm.base.Json;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.CampaignOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one campaign at a time, because each uses every core that the process may use. */
@Command(
    name = "run",
    description = "Run isofarm on jobs, append to OUT/scores.jsonl, and print their summary.")
public final class RunCommand implements Callable<Integer> {
  @Option(names = "--isofarm", description = "The launcher to score.")
  private Path launcher = Path.of("isofarm");

  @Option(names = "--out", description = "The output directory.")
  private Path outputDirectory = Path.of("isofarm-out", "yardstick");

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      defaultValue = "0/1",
      description = "Run only jobs I, I + N, and so on, counting from 0.")
  private Shard shard = new Shard(0, 1);

  @Option(
      names = "--diagnosis-timeout",
      description = "The time to replay one stage's schedules for one missed bug; 0s for none.")
  private Duration diagnosisTimeout = Duration.ofSeconds(8);

  @Parameters(
      paramLabel = "JOB",
      arity = "1..*",
      description = "One build for each night, joined by commas. @FILE reads jobs from FILE.")
  private List<String> jobs = new ArrayList<>();

  @Mixin private CampaignOptions campaignOptions = new CampaignOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    Path scoreFile = Files.createDirectories(outputDirectory).resolve("scores.jsonl");
    var scores = new ArrayList<Score>();
    for (int index : shard.selectItems(IntStream.range(0, jobs.size()).boxed().toList())) {
      List<Build> builds = Stream.of(jobs.get(index).split(",")).map(Build::parseName).toList();
      // The random suffix keeps jobs apart when the scores of several runs are merged.
      String name = "%s-%02d-%.4s".formatted(builds.get(0).engine(), index, UUID.randomUUID());
      Path directory = Files.createDirectory(outputDirectory.resolve(name));
      var job = new Job(new Isofarm(launcher), campaignOptions, directory, diagnosisTimeout);
      for (int night = 1; night <= builds.size(); night++) {
        Build build = builds.get(night - 1);
        System.err.println(directory + ", night " + night + ": " + build.formatName());
        Score score =
            job.runNight(night, build, night == 1 ? List.of() : builds.get(night - 2).bugNames());
        scores.add(score);
        String line = Json.MAPPER.writeValueAsString(score) + "\n";
        Files.writeString(scoreFile, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      }
    }
    System.out.print(new Summary(scores).formatTables());
    return 0;
  }
}
