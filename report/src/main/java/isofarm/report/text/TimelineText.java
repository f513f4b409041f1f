package isofarm.report.text;

import static java.util.stream.Collectors.joining;

import isofarm.report.timeline.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Renders a timeline as an ASCII table with one column per session. */
final class TimelineText {
  private TimelineText() {}

  static String renderTimeline(Timeline timeline) {
    List<String> header = new ArrayList<>(List.of("Step"));
    timeline.sessions().forEach(session -> header.add(timeline.formatColumnName(session)));
    List<List<String>> lines = new ArrayList<>(List.of(header));
    timeline.listEvents().forEach(event -> lines.add(listCells(timeline, event)));
    int[] widths = TableText.measureColumns(lines);
    List<Timeline.Note> notes =
        timeline.rows().stream()
            .filter(Timeline.Note.class::isInstance)
            .map(Timeline.Note.class::cast)
            .toList();
    notes.forEach(
        note -> widths[0] = Math.max(widths[0], Integer.toString(note.stepNumber()).length()));
    StringBuilder text = new StringBuilder(formatLine(header, widths));
    text.append(Arrays.stream(widths).mapToObj("-"::repeat).collect(joining("-+-", "  ", "\n")));
    for (Timeline.Row row : timeline.rows()) {
      if (row instanceof Timeline.Event event) {
        text.append(formatLine(listCells(timeline, event), widths));
      } else if (row instanceof Timeline.Note note) {
        text.append(
                formatLine(List.of(Integer.toString(note.stepNumber())), widths).stripTrailing())
            .append(" | ** ")
            .append(note.description())
            .append('\n');
      } else if (row instanceof Timeline.Fold fold) {
        text.append(" ".repeat(widths[0] - 1))
            .append("... | ")
            .append(fold.description())
            .append('\n');
      }
    }
    for (Timeline.Note note : notes) {
      if (!note.frames().isEmpty()) {
        text.append("\n  Stack at step ").append(note.stepNumber()).append(":\n");
        note.frames().forEach(frame -> text.append("    ").append(frame).append('\n'));
      }
    }
    return text.toString();
  }

  private static List<String> listCells(Timeline timeline, Timeline.Event event) {
    List<String> cells = new ArrayList<>(Collections.nCopies(timeline.sessions().size() + 1, ""));
    cells.set(0, event.kind() == Timeline.Kind.WOKEN ? "" : Integer.toString(event.stepNumber()));
    cells.set(timeline.sessions().indexOf(event.session()) + 1, timeline.describeEvent(event));
    return cells;
  }

  private static String formatLine(List<String> cells, int[] widths) {
    StringBuilder line = new StringBuilder("  ");
    for (int index = 0; index < cells.size(); index++) {
      String padding = " ".repeat(widths[index] - cells.get(index).length());
      line.append(index == 0 ? padding + cells.get(0) : " | " + cells.get(index) + padding);
    }
    return line.toString().stripTrailing() + "\n";
  }
}
