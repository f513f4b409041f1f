package isofarm.report.table;

import java.util.List;
import java.util.stream.IntStream;

/** Rows of cells under a header. Each row has as many cells as {@code headers} has elements. */
public record Table(String title, List<String> headers, List<List<Cell>> rows) {
  /** Returns whether the column holds numbers, which are aligned to the right. */
  public boolean isNumeric(int columnIndex) {
    return hasStyle(columnIndex, Cell.Style.NUMBER);
  }

  public boolean hasStyle(int columnIndex, Cell.Style style) {
    return rows.stream().anyMatch(row -> row.get(columnIndex).style() == style);
  }

  /** Returns this table without the columns whose cells are all empty. */
  Table removeEmptyColumns() {
    List<Integer> indexes =
        IntStream.range(0, headers.size())
            .filter(index -> rows.stream().anyMatch(row -> !row.get(index).text().isEmpty()))
            .boxed()
            .toList();
    return new Table(
        title,
        indexes.stream().map(headers::get).toList(),
        rows.stream().map(row -> indexes.stream().map(row::get).toList()).toList());
  }
}
