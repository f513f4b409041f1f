package isofarm.cli.command;

import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.search.SearchGuide;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code run} and {@code submit} share. */
final class CampaignOptions {
  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "How long to fuzz, instead of the campaign's duration, core_time and seeds.")
  private @Nullable Duration duration;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      converter = PositiveCount.class,
      description = "Fuzz until N seeds have completed, instead of for a time.")
  private @Nullable Integer seedCount;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed (default: random).")
  private @Nullable Long seed;

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description =
          "A campaign file whose target is the build to compare with, instead of the campaign's baseline.")
  private @Nullable Path baselineFile;

  private @Nullable Path campaignFile;
  private @Nullable Path configuredBaselineFile;

  /**
   * Returns {@code outputDirectory} and the campaign files that were read, which can hold secrets.
   */
  Path[] listUnbundledPaths(Path outputDirectory) {
    return Stream.of(outputDirectory, campaignFile, baselineFile, configuredBaselineFile)
        .filter(Objects::nonNull)
        .toArray(Path[]::new);
  }

  Campaign readCampaign(Path file) {
    campaignFile = file;
    Campaign campaign = readSearchCampaign(file);
    if (campaign.baseline() != null) {
      configuredBaselineFile = CampaignFile.findBaselineFile(file).orElse(null);
    }
    if (baselineFile != null) {
      campaign = campaign.withBaseline(CampaignFile.readBaseline(baselineFile, campaign.target()));
    }
    if (duration != null) {
      campaign = campaign.withDuration(duration);
    }
    return duration == null && seedCount == null ? campaign : campaign.withFloor(null, seedCount);
  }

  /**
   * Returns {@link isofarm.api.campaign.Submission#followsBaseline} for the campaign that was read.
   */
  boolean followsBaseline() {
    return configuredBaselineFile != null && baselineFile == null;
  }

  /** Reads a campaign and also checks its strategy, whose names only the search knows. */
  static Campaign readSearchCampaign(Path file) {
    Campaign campaign = CampaignFile.readCampaign(file, Targets::querySetting);
    try {
      SearchGuide.validateStrategy(campaign.search().strategy());
    } catch (InvalidInputException e) {
      throw new InvalidInputException(file + ": " + e.getMessage(), e);
    }
    return campaign;
  }

  boolean hasSeed() {
    return seed != null;
  }

  long chooseBaseSeed() {
    // Seeds stay below 2^53, so that every JSON reader keeps them exact.
    return seed != null ? seed : ThreadLocalRandom.current().nextLong(1L << 48);
  }
}
