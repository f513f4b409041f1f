package isofarm.benchmarks.grouping;

import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.target.InstanceFactory;
import isofarm.target.Target;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A target with known bugs.
 *
 * @param factory starts in-process instances; null to start the campaign's target
 * @param singleBugBuilds a build for each bug; empty if this build has one bug
 */
record Build(
    String name,
    Campaign campaign,
    @Nullable InstanceFactory factory,
    List<Build> singleBugBuilds) {
  private static final String EXTENSION = ".yaml";

  /** Reads a campaign file. The bugs of {@code a+b.yaml} are {@code a.yaml} and {@code b.yaml}. */
  static Build readBuild(Path file) {
    String name = file.getFileName().toString().replace(EXTENSION, "");
    Stream<String> bugNames = name.contains("+") ? Stream.of(name.split("\\+")) : Stream.empty();
    return new Build(
        name,
        CampaignFile.readCampaign(file),
        null,
        bugNames.map(bug -> readBuild(file.resolveSibling(bug + EXTENSION))).toList());
  }

  LocalTarget openTarget() {
    return factory == null
        ? LocalTarget.openTemporary(campaign.target(), 1, 0)
        : new LocalTarget(new Target(campaign.target(), factory, () -> {}), 1, 0);
  }
}
