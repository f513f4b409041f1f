@import isofarm.report.table.Cell
@import isofarm.report.table.ControlCharacters
@import isofarm.report.table.Table
@import java.util.List
@param Table table
<div class="card scroll">
<table class="data" aria-label="${table.title()}">
  <thead><tr>
    @for(int index = 0; index < table.headers().size(); index++)
      <th class="${table.isNumeric(index) ? "number" : null}">${table.headers().get(index)}</th>
    @endfor
  </tr></thead>
  <tbody>
  @for(List<Cell> row : table.rows())
    <tr>
    @for(Cell cell : row)
      !{String text = ControlCharacters.escapeLine(cell.text());}
      @if(cell.link() != null)
        <td><a href="${cell.link()}">${text}</a></td>
      @elseif(cell.style() == Cell.Style.BADGE)
        <td><span class="badge ${text}">${text}</span></td>
      @elseif(cell.style() == Cell.Style.NUMBER)
        <td class="number">${text}</td>
      @else
        <td class="${text.length() > 32 ? "long" : null}">${text}</td>
      @endif
    @endfor
    </tr>
  @endfor
  </tbody>
</table>
</div>
