@import isofarm.report.table.Cell
@import isofarm.report.table.ControlCharacters
@import isofarm.report.table.Table
@import java.util.List
@param Table table
<div class="card scroll">
<table class="data" aria-label="${table.title()}">
  <thead><tr>
    @for(int index = 0; index < table.headers().size(); index++)
      @if(!table.hasStyle(index, Cell.Style.DETAIL))
        <th class="${table.isNumeric(index) ? "number" : null}">${table.headers().get(index)}</th>
      @endif
    @endfor
  </tr></thead>
  <tbody>
  @for(List<Cell> row : table.rows())
    <tr>
    @for(int index = 0; index < row.size(); index++)
      !{Cell cell = row.get(index);}
      !{String text = ControlCharacters.escapeLine(cell.text());}
      @if(cell.link() != null)
        <td data-label="${table.headers().get(index)}"><a href="${cell.link()}">${text}</a></td>
      @elseif(cell.style() == Cell.Style.BADGE)
        <td><span class="badge ${text}">${text}</span></td>
      @elseif(cell.style() == Cell.Style.NUMBER)
        <td class="number" data-label="${table.headers().get(index)}">${text}</td>
      @elseif(cell.style() == Cell.Style.TEXT)
        <td class="${text.length() > 32 ? "long" : null}" data-label="${table.headers().get(index)}">${text}</td>
      @endif
    @endfor
    </tr>
    @for(int index = 0; index < row.size(); index++)
      @if(row.get(index).style() == Cell.Style.DETAIL && !row.get(index).text().isEmpty())
        <tr class="detail"><td colspan="${row.size()}"><div><span class="muted">${table.headers().get(index)}</span>@template.note(text = row.get(index).text())</div></td></tr>
      @endif
    @endfor
  @endfor
  </tbody>
</table>
</div>
