@import isofarm.report.html.CaseView
@import isofarm.report.html.Link
@import java.util.List
@param CaseView view
@param String campaignName
@param boolean isDashboard
!{Link campaign = new Link(campaignName, "../index.html");}
!{List<Link> parents = isDashboard ? List.of(new Link("Cluster", "../../../index.html"), campaign) : List.of(campaign);}
@template.layout(title = view.id(), parents = parents, body = @`
  @template.caseCard(view = view, root = "../")
  @template.glossary()
`)
