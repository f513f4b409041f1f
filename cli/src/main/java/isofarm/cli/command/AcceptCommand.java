package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.api.report.CampaignSummary;
import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code isofarm accept}. It prints the id of the accepted campaign. */
@Command(
    name = "accept",
    description = {
      "Accept a campaign's build and its failures as the baseline of its name.",
      "From then on, --fail-on introduced fails only for what that build lacks."
    })
public final class AcceptCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "CAMPAIGN_ID",
      description =
          "A campaign's id, or a name for its latest campaign (default: the latest campaign that has ended, if all have one name).")
  private @Nullable String reference;

  @Mixin private StateLocation location = new StateLocation();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return location.applyChange(
        client -> client.acceptBuild(reference != null ? reference : findLatestId(client)));
  }

  /** On a shared cluster, the latest campaign can be that of somebody's pull request. */
  private static String findLatestId(CoordinatorClient client) throws InterruptedException {
    List<CampaignSummary> campaigns = client.listCampaigns();
    List<String> names = campaigns.stream().map(CampaignSummary::name).distinct().toList();
    if (names.size() > 1) {
      throw new InvalidInputException(
          "CAMPAIGN_ID is required, because there are campaigns of %d names, such as %s and %s"
              .formatted(names.size(), names.get(0), names.get(1)));
    }
    return campaigns.stream()
        .filter(campaign -> campaign.state().hasEnded())
        .findFirst()
        .orElseThrow(() -> new InvalidInputException("no campaign has ended"))
        .id();
  }
}
