@import isofarm.report.html.NoteSegment
@param String text
<span class="note preformatted">@for(NoteSegment segment : NoteSegment.splitNote(text))@if(segment.isUrl())<a href="${segment.text()}" rel="noreferrer">${segment.text()}</a>@else${segment.text()}@endif@endfor</span>
