package isofarm.report.html;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import isofarm.api.report.CampaignReport;
import isofarm.api.status.ClusterStatus;
import isofarm.api.status.ReplicaSummary;
import isofarm.report.table.GroupRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Renders the pages. */
public record Pages(PageMode mode) {
  private static final TemplateEngine ENGINE =
      TemplateEngine.createPrecompiled(
          null, ContentType.Html, Pages.class.getClassLoader(), "isofarm.report.html.generated");

  public String renderCampaign(CampaignView campaign) {
    return renderTemplate("campaignPage.jte", Map.of("campaign", campaign));
  }

  public String renderCase(CaseView view, CampaignReport report) {
    return renderTemplate("casePage.jte", Map.of("view", view, "parents", listParents(report)));
  }

  public String renderGroup(GroupRow row, CampaignReport report) {
    return renderTemplate(
        "groupPage.jte", Map.of("row", row, "report", report, "parents", listParents(report)));
  }

  public String renderCluster(ClusterStatus status) {
    return renderTemplate("clusterPage.jte", Map.of("status", status));
  }

  /**
   * Renders the page that replaces one which cannot be shown.
   *
   * @param homePath the URL of the cluster's page
   * @param replicas shown if there is no leader, and otherwise empty
   */
  public String renderError(String message, String homePath, List<ReplicaSummary> replicas) {
    return renderTemplate(
        "errorPage.jte", Map.of("message", message, "homePath", homePath, "replicas", replicas));
  }

  public static String renderLogin(String message) {
    return new Pages(PageMode.STATIC).renderTemplate("loginPage.jte", Map.of("message", message));
  }

  /** Returns the navigation of a page that is one directory below its campaign's page. */
  private List<Link> listParents(CampaignReport report) {
    Link campaign = new Link(report.summary().name(), "../index.html");
    return mode.isDashboard()
        ? List.of(new Link("Cluster", "../../../index.html"), campaign)
        : List.of(campaign);
  }

  private String renderTemplate(String name, Map<String, Object> ownParameters) {
    Map<String, Object> parameters = new HashMap<>(ownParameters);
    parameters.put("mode", mode);
    StringOutput output = new StringOutput();
    ENGINE.render(name, parameters, output);
    return output.toString();
  }
}
