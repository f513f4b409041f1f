@import isofarm.base.EnumNames
@import isofarm.report.timeline.Timeline
@import java.util.stream.Collectors
@param Timeline timeline
<div class="scroll">
<table class="timeline">
  <thead><tr>
    <th class="number">Step</th>
    @for(int session : timeline.sessions())
      <th>${timeline.formatColumnName(session)}</th>
    @endfor
  </tr></thead>
  <tbody>
  @for(Timeline.Row row : timeline.rows())
    @if(row instanceof Timeline.Fold fold)
      <tr class="fold"><td></td><td colspan="${timeline.sessions().size()}">${fold.description()}</td></tr>
    @elseif(row instanceof Timeline.Note note)
      <tr class="fold suspension"><td class="number">${note.stepNumber()}</td><td colspan="${timeline.sessions().size()}">
        @if(note.frames().isEmpty())
          ${note.description()}
        @else
          <details><summary>${note.description()}</summary><pre>${String.join("\n", note.frames())}</pre></details>
        @endif
      </td></tr>
    @elseif(row instanceof Timeline.Event event)
      <tr>
        <td class="number">@if(event.kind() != Timeline.Kind.WOKEN)${event.stepNumber()}@endif</td>
        @for(int session : timeline.sessions())
          @if(session != event.session())
            <td></td>
          @else
            <td><div class="event ${EnumNames.formatName(event.kind())}${event.sentenceIndexes().isEmpty() ? "" : " evidence"}${event.isFailure() ? " failure" : ""}"
                data-session="${session}" data-tag="${timeline.formatSessionTag(session)}" data-transaction="${event.transaction()}"
                data-edge="${event.sentenceIndexes().stream().map(String::valueOf).collect(Collectors.joining(" "))}">
              @if(event.transaction() != null)<b>${timeline.getTransactionName(event.transaction())}</b>@endif
              <code>${event.request()}</code>
              @if(!event.result().isEmpty())<samp>${event.result()}</samp>@endif
              @for(int sentenceIndex : event.sentenceIndexes())<i class="edge-number">${sentenceIndex + 1}</i>@endfor
              @if(event.sql() != null)<small>${event.sql()}</small>@endif
            </div></td>
          @endif
        @endfor
      </tr>
    @endif
  @endfor
  </tbody>
</table>
</div>
