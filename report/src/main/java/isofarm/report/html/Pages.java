package isofarm.report.html;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import isofarm.api.status.ClusterStatus;
import isofarm.api.status.ReplicaSummary;
import java.util.List;
import java.util.Map;

/** Renders the pages. */
public final class Pages {
  private static final TemplateEngine ENGINE =
      TemplateEngine.createPrecompiled(
          null, ContentType.Html, Pages.class.getClassLoader(), "isofarm.report.html.generated");

  private Pages() {}

  public static String renderCampaign(CampaignView campaign, boolean isDashboard) {
    return renderTemplate(
        "campaignPage.jte", Map.of("campaign", campaign, "isDashboard", isDashboard));
  }

  /** Renders a page that is one directory below its campaign's page. */
  public static String renderCase(CaseView view, String campaignName, boolean isDashboard) {
    return renderTemplate(
        "casePage.jte",
        Map.of("view", view, "campaignName", campaignName, "isDashboard", isDashboard));
  }

  public static String renderCluster(ClusterStatus status) {
    return renderTemplate("clusterPage.jte", Map.of("status", status));
  }

  public static String renderOutage(String cause, List<ReplicaSummary> replicas) {
    return renderTemplate("outagePage.jte", Map.of("cause", cause, "replicas", replicas));
  }

  private static String renderTemplate(String name, Map<String, Object> parameters) {
    StringOutput output = new StringOutput();
    ENGINE.render(name, parameters, output);
    return output.toString();
  }
}
