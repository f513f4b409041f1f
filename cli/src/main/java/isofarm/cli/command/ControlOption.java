package isofarm.cli.command;

import isofarm.cli.replay.LocalTarget;
import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --control}. */
final class ControlOption {
  @Option(
      names = "--control",
      paramLabel = "CAMPAIGN",
      description =
          "The campaign that names the old build. Only with a control is a case fixed, or a finding absent.")
  private @Nullable Path file;

  @Nullable TargetSpec readTarget() {
    return file == null ? null : CampaignFile.readCampaign(file).target();
  }

  /**
   * Opens {@code spec}, if any, with the settings of {@code stored}. It starts an instance only
   * when a replay needs one.
   */
  static @Nullable LocalTarget openTarget(@Nullable TargetSpec spec, Case stored) {
    return spec == null
        ? null
        : LocalTarget.openTemporary(spec.withListedSettingsOf(stored.origin().target()), 1, 0);
  }
}
