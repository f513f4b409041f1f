package isofarm.benchmarks.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.standin.StandinCommand;
import isofarm.target.InstanceFactory;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A target with one bug.
 *
 * @param isDeep whether the bug needs more than 2 transactions or 4 operations
 * @param factory starts in-process instances; null to start the campaign's target
 */
public record Subject(
    String name, boolean isDeep, Campaign campaign, @Nullable InstanceFactory factory) {
  public Target openTarget(Path workDirectory) {
    return factory == null
        ? Targets.openTarget(campaign.target(), workDirectory)
        : new Target(campaign.target(), factory, () -> {});
  }

  /** Returns every bug of the stand-in's in-memory engines, started with {@code extraArguments}. */
  static List<Subject> listStandinBugs(List<String> extraArguments) throws IOException {
    Process listing = new ProcessBuilder(StandinCommand.build("--list-bugs")).start();
    return new String(listing.getInputStream().readAllBytes(), UTF_8)
        .lines()
        .filter(line -> !line.matches(".*\t(durable|replicated)\t.*"))
        .map(line -> parseBug(List.of(line.split("\t")), extraArguments))
        .toList();
  }

  static Campaign createStandinCampaign(
      String engine, IsolationLevel isolation, ConsistencyModel model, List<String> arguments) {
    List<String> command = new ArrayList<>(StandinCommand.build("--engine", engine));
    command.addAll(arguments);
    return Campaign.forTarget(engine, TargetSpec.forCommand(command), isolation, model);
  }

  private static Subject parseBug(List<String> fields, List<String> extraArguments) {
    List<String> arguments = new ArrayList<>(List.of("--bug", fields.get(0)));
    arguments.addAll(extraArguments);
    return new Subject(
        fields.get(0),
        Integer.parseInt(fields.get(5)) > 4 || Integer.parseInt(fields.get(6)) > 2,
        createStandinCampaign(
            fields.get(1),
            IsolationLevel.parseName(fields.get(2)),
            ConsistencyModel.parseName(fields.get(3)),
            arguments),
        null);
  }
}
