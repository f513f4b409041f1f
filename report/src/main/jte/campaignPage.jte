@import isofarm.api.report.CampaignReport
@import isofarm.api.report.CampaignSummary
@import isofarm.base.EnumNames
@import isofarm.report.html.CampaignView
@import isofarm.report.html.CaseView
@import isofarm.report.html.Link
@import isofarm.report.html.PageMode
@import isofarm.report.table.CampaignTables
@import isofarm.report.table.ControlCharacters
@import isofarm.report.table.Formats
@import isofarm.report.table.ReportPaths
@import java.util.List
@param PageMode mode
@param CampaignView campaign
!{CampaignReport report = campaign.report();}
!{CampaignSummary summary = report.summary();}
!{List<Link> parents = mode.isDashboard() ? List.of(new Link("Cluster", "../../index.html")) : List.of();}
@template.layout(mode = mode, title = summary.name(), parents = parents, body = @`
  <header>
    <h1>${summary.name()}</h1>
    <span class="badge ${summary.state().toString()}">${summary.state().toString()}</span>
    <span class="links">
      <a class="button" href="#coverage">Coverage</a>
      @for(String path : List.of(ReportPaths.JSON, ReportPaths.JUNIT, ReportPaths.MARKDOWN))
        <a class="button" href="${path}" download>${path}</a>
      @endfor
    </span>
    <p>${Formats.formatTime(summary.submittedAt())} · ${ControlCharacters.escapeLine(CampaignTables.describeCampaign(summary))}</p>
  </header>
  @if(summary.state().hasEnded())
    <p class="verdict preformatted ${EnumNames.formatName(campaign.verdict().outcome())}">${ControlCharacters.escapeLog(campaign.verdict().reason())}</p>
  @else
    <p class="verdict">
      ${campaign.describeProgress()}${mode.isDashboard() ? "" : " Reload for newer results."}
      <progress max="${summary.duration().toSeconds()}" value="${summary.totals().fuzzSeconds()}"></progress>
    </p>
  @endif
  @template.facts(facts = campaign.listHeadlineFigures(), style = "tiles")
  @if(!report.groups().isEmpty())
    <h2>Groups (${report.groups().size()})</h2>
    @template.table(table = CampaignTables.tabulateGroups(report))
    @template.glossary()
  @endif
  @if(!report.pending().isEmpty())
    <h2>Pending findings (${report.pending().size()})</h2>
    @template.table(table = CampaignTables.tabulatePending(report))
  @endif
  @if(!report.targetFailures().isEmpty())
    <h2>Target failures</h2>
    @template.targetFailures(campaign = campaign)
  @endif
  @if(!campaign.bestCases().isEmpty())
    <h2>Best cases (${campaign.bestCases().size()} of ${Formats.formatCount(report.groups().size(), "group")})</h2>
  @endif
  @for(CaseView view : campaign.bestCases())
    @template.caseCard(view = view, root = "")
  @endfor
  <h2 id="coverage">What was covered</h2>
  @template.coverage(report = report)
`)
