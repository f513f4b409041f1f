@import isofarm.report.html.CaseView
@import isofarm.report.html.Link
@import isofarm.report.html.ScheduleView
@import isofarm.report.table.ControlCharacters
@import isofarm.report.table.Fact
@import isofarm.report.table.ReportPaths
@param CaseView view
@param String root
<article class="case card" id="${view.id()}">
  <header>
    <h3>${view.title()}</h3>
    @for(String badge : view.badges())
      <span class="badge ${badge}">${badge}</span>
    @endfor
    <p>${ControlCharacters.escapeLine(view.subtitle())}</p>
  </header>
  @template.note(text = view.group().note())
  @if(!view.remarks().isEmpty())
    @template.facts(facts = view.remarks(), style = "facts remarks")
  @endif
  !{ScheduleView schedule = view.schedule();}
  @if(schedule != null)
    <div class="evidence-panes">
      @template.timeline(timeline = schedule.timeline())
      <div class="proof">
        $unsafe{schedule.cycleSvg()}
        <ol>
          @for(int index = 0; index < schedule.explanation().sentences().size(); index++)
            <li data-edge="${index}" tabindex="0"><i class="edge-number">${index + 1}</i><span>${schedule.explanation().sentences().get(index)}</span></li>
          @endfor
        </ol>
        <p>${schedule.explanation().conclusion()}</p>
      </div>
    </div>
  @else
    <p class="muted">The schedule is too long to show until shrinking has reduced it.</p>
  @endif
  @for(Fact command : view.replayCommands())
    <div class="command"><span class="muted">${command.label()}</span><code>${command.value()}</code><button type="button" class="copy">Copy</button></div>
  @endfor
  <p class="links">
    <a class="button" href="${root}${ReportPaths.getGroupPage(view.group().id())}">Group ${view.group().id()}</a>
    @for(Link link : view.downloads())
      <a class="button" href="${root}${link.path()}" download="${link.getFileName()}">${link.text()}</a>
    @endfor
  </p>
  @template.facts(facts = view.facts())
  @if(!view.relatedCases().isEmpty())
    <details>
      <summary>Other cases in this group (${view.relatedCases().size()})</summary>
      <ul>
        @for(Link link : view.relatedCases())
          <li><a href="${root}${link.path()}">${link.text()}</a></li>
        @endfor
      </ul>
    </details>
  @endif
  @if(!view.targetLog().isBlank())
    <details><summary>Target log</summary><pre>${ControlCharacters.escapeLog(view.targetLog())}</pre></details>
  @endif
</article>
