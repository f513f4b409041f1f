@import isofarm.api.report.CampaignReport
@import isofarm.history.step.Verb
@import isofarm.report.html.Chart
@import isofarm.report.table.CampaignTables
@import isofarm.report.table.Formats
@param CampaignReport report
<div class="card">
  @template.facts(facts = CampaignTables.listFacts(report, false))
  <p class="links">
    @for(Verb verb : Verb.values())
      !{long count = report.summary().totals().statistics().countExercised(verb);}
      <span class="verb${count == 0 ? " unused" : ""}"><code>${verb}</code> ${count == 0 ? "not exercised" : Formats.formatCount(count)}</span>
    @endfor
  </p>
</div>
<div class="charts">
  @for(Chart chart : Chart.plotProgress(report.progress()))
    <figure class="card">
      <figcaption>${chart.title()} <strong>${chart.maximum()}</strong></figcaption>
      <svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label="${chart.title()} over time">
        <polygon points="${chart.points()} 100,100"></polygon>
        <polyline points="${chart.points()}"></polyline>
      </svg>
      <div class="axis"><span>0</span><span>${chart.duration()}</span></div>
    </figure>
  @endfor
</div>
