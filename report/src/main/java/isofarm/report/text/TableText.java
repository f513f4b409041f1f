package isofarm.report.text;

import static isofarm.report.table.ControlCharacters.escapeLine;

import isofarm.report.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Renders a table as aligned columns. */
final class TableText {
  private TableText() {}

  static String renderTable(Table table) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(table.headers());
    table
        .rows()
        .forEach(row -> lines.add(row.stream().map(cell -> escapeLine(cell.joinLines())).toList()));
    int[] widths = measureColumns(lines);
    StringBuilder text = new StringBuilder(table.title()).append('\n');
    List<Boolean> rightAlignments =
        IntStream.range(0, widths.length).mapToObj(table::isNumeric).toList();
    for (List<String> cells : lines) {
      StringBuilder line = new StringBuilder();
      for (int index = 0; index < widths.length; index++) {
        String cell = cells.get(index);
        String padding = " ".repeat(widths[index] - cell.length());
        line.append("  ").append(rightAlignments.get(index) ? padding + cell : cell + padding);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }

  /** Returns the width of each column of {@code lines}, the first of which has every column. */
  static int[] measureColumns(List<List<String>> lines) {
    int[] widths = new int[lines.get(0).size()];
    for (List<String> cells : lines) {
      for (int index = 0; index < cells.size(); index++) {
        widths[index] = Math.max(widths[index], cells.get(index).length());
      }
    }
    return widths;
  }
}
