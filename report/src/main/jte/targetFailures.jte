@import isofarm.api.report.TargetFailureSummary
@import isofarm.report.html.CampaignView
@import isofarm.report.table.ControlCharacters
@import isofarm.report.table.Formats
@import isofarm.report.table.ReportPaths
@param CampaignView campaign
<div class="card failures">
  @for(TargetFailureSummary failure : campaign.report().targetFailures())
    <details open="${failure.equals(campaign.report().targetFailures().get(0))}">
      <summary><span class="badge failed">${Formats.formatCount(failure.count(), "run")}</span> ${ControlCharacters.escapeLine(failure.cause())}</summary>
      <p class="muted">
        First with seed ${failure.seed()} on ${failure.host()}.
        @if(campaign.includesHistories())
          <a href="${ReportPaths.getFailureSchedule(failure.index())}" download>Download its schedule</a>;
          for a RESP target, <code>isofarm export</code> turns that into a script that replays it.
        @endif
      </p>
      <pre>${failure.log().isBlank() ? "The target's log is empty." : ControlCharacters.escapeLog(failure.log())}</pre>
    </details>
  @endfor
</div>
