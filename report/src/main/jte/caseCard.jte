@import isofarm.report.html.CaseView
@import isofarm.report.html.Link
@import isofarm.report.html.ScheduleView
@import isofarm.report.table.ControlCharacters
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
  @if(!view.replayCommand().isEmpty())
    <div class="command"><code>${view.replayCommand()}</code><button type="button" class="copy">Copy</button></div>
  @endif
  <p class="links">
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
