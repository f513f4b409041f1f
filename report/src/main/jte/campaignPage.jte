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
@import isofarm.report.table.Table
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
  !{Table groups = CampaignTables.tabulateGroups(report, false);}
  @if(!groups.rows().isEmpty())
    <section id="groups">
      <h2>Groups (${groups.rows().size()})</h2>
      @template.table(table = groups)
      @template.glossary()
    </section>
  @endif
  !{Table fixed = CampaignTables.tabulateGroups(report, true);}
  @if(!fixed.rows().isEmpty())
    <details id="fixed-earlier">
      <summary>Fixed earlier, and still absent (${fixed.rows().size()})</summary>
      @template.table(table = fixed)
    </details>
  @endif
  !{Table unreduced = CampaignTables.tabulateUnreduced(report);}
  @if(!report.pending().isEmpty() || !unreduced.rows().isEmpty())
    <section id="pending">
      <h2>Pending findings (${report.pending().size()})</h2>
      @if(!unreduced.rows().isEmpty())
        <p class="muted">An unreduced finding proves a failure, but not yet which bug caused it. Those that resemble no group are collected by type, and affect the exit code like a group.</p>
        @template.table(table = unreduced)
      @endif
      @if(!report.pending().isEmpty())
        @template.table(table = CampaignTables.tabulatePending(report))
      @endif
    </section>
  @endif
  @if(!report.targetFailures().isEmpty())
    <h2>Target failures</h2>
    @template.targetFailures(campaign = campaign)
  @endif
  @if(!campaign.bestCases().isEmpty())
    <h2>Best cases (${campaign.bestCases().size()} of ${Formats.formatCount(groups.rows().size(), "group")})</h2>
  @endif
  @for(CaseView view : campaign.bestCases())
    @template.caseCard(view = view, root = "")
  @endfor
  <h2 id="coverage">What was covered</h2>
  @template.coverage(report = report)
`)
