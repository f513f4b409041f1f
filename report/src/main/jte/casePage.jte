@import isofarm.report.html.CaseView
@import isofarm.report.html.Link
@import isofarm.report.html.PageMode
@import java.util.List
@param PageMode mode
@param CaseView view
@param List<Link> parents
@template.layout(mode = mode, title = view.id(), parents = parents, body = @`
  @template.caseCard(view = view, root = "../")
  @template.glossary()
`)
