@import isofarm.report.table.ControlCharacters
@import isofarm.report.table.Fact
@import java.util.List
@param List<Fact> facts
@param String style = "facts"
<dl class="${style}">
  @for(Fact fact : facts)
    <div><dt>${fact.label()}</dt><dd>${ControlCharacters.escapeLine(fact.value())}</dd></div>
  @endfor
</dl>
