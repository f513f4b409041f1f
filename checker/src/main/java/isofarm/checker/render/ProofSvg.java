package isofarm.checker.render;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Edge;
import isofarm.history.proof.Observation;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;

/**
 * Draws a proof as a column of transactions. Each edge has its evidence beside it, and the last
 * edge returns to the top on the left. The layout grows linearly with the cycle.
 */
public final class ProofSvg {
  private static final int LINE_HEIGHT = 18;
  private static final int CHARACTER_WIDTH = 8;
  private static final int BOX_LEFT = 44;
  private static final int BOX_HEIGHT = 30;
  private static final int ROW_HEIGHT = 122;
  private static final int TOP = 44;

  private final StringBuilder body = new StringBuilder();
  private final LongFunction<String> names;
  private final int boxWidth;
  private int width;
  private int height;

  private ProofSvg(Anomaly anomaly, LongFunction<String> names) {
    this.names = names;
    int nameLength =
        anomaly.proof().listTransactions().stream()
            .mapToInt(id -> names.apply(id).length())
            .max()
            .orElse(0);
    boxWidth = nameLength * CHARACTER_WIDTH + 40;
  }

  /** Returns an {@code svg} element that is valid as a file and inline in HTML. */
  public static String renderProof(Anomaly anomaly, LongFunction<String> transactionNames) {
    ProofSvg svg = new ProofSvg(anomaly, transactionNames);
    String title = anomaly.anomaly() + " (" + anomaly.adyaClass() + ")";
    svg.addText(12, 24, title, " font-weight=\"bold\"");
    List<Edge> cycle = anomaly.proof().cycle();
    for (int index = 0; index < cycle.size(); index++) {
      svg.addEdge(cycle.get(index), index, index == cycle.size() - 1);
      svg.addVertex(cycle.get(index).from(), TOP + index * ROW_HEIGHT);
    }
    if (cycle.isEmpty()) {
      for (String sentence : ProofText.describeProof(anomaly, transactionNames)) {
        svg.addText(12, svg.height + LINE_HEIGHT / 2, sentence, "");
      }
    }
    return String.format(
        Locale.ROOT,
        "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"%1$d\" height=\"%2$d\""
            + " viewBox=\"0 0 %1$d %2$d\" font-family=\"monospace\" font-size=\"13\" role=\"img\">"
            + "<title>%3$s</title><rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>%4$s</svg>",
        svg.width,
        svg.height,
        escapeXml(title),
        svg.body);
  }

  private void addVertex(long id, int top) {
    appendMarkup("<a href=\"#txn-%1$d\" data-transaction=\"%1$d\">", id);
    appendMarkup(
        "<rect x=\"%d\" y=\"%d\" width=\"%d\" height=\"%d\" rx=\"6\" fill=\"#eef2f7\""
            + " stroke=\"#334155\"/>",
        BOX_LEFT, top, boxWidth, BOX_HEIGHT);
    addText(BOX_LEFT + 20, top + 20, names.apply(id), "");
    body.append("</a>");
  }

  private void addEdge(Edge edge, int index, boolean isLast) {
    String color = chooseColor(edge);
    int x = BOX_LEFT + boxWidth / 2;
    int top = TOP + index * ROW_HEIGHT + BOX_HEIGHT;
    int bottom = top + ROW_HEIGHT - BOX_HEIGHT;
    appendMarkup(
        "<g data-edge=\"%d\"><title>%s</title>",
        index, escapeXml(ProofText.describeEdge(edge, names)));
    String line = "<path d=\"%s\" fill=\"none\" stroke=\"%s\" stroke-width=\"2\"/>";
    if (isLast) {
      int y = TOP + BOX_HEIGHT / 2;
      appendMarkup(
          line, "M" + x + " " + top + "V" + bottom + "H14V" + y + "H" + (BOX_LEFT - 9), color);
      appendMarkup("<path d=\"M%d %dl-10 -5v10z\" fill=\"%s\"/>", BOX_LEFT, y, color);
    } else {
      appendMarkup(line, "M" + x + " " + top + "V" + (bottom - 9), color);
      appendMarkup("<path d=\"M%d %dl-5 -10h10z\" fill=\"%s\"/>", x, bottom, color);
    }
    int y = top + LINE_HEIGHT + 4;
    addText(x + 14, y, ProofText.formatType(edge), " font-weight=\"bold\" fill=\"" + color + "\"");
    for (Observation cited : edge.evidence()) {
      y += LINE_HEIGHT;
      addText(
          x + 14, y, names.apply(cited.transaction()) + " " + ProofText.describeAction(cited), "");
    }
    body.append("</g>");
    height = Math.max(height, bottom + 12);
  }

  private static String chooseColor(Edge edge) {
    return switch (edge.type()) {
      case WW -> "#b45309";
      case WR -> "#1d4ed8";
      case RW, PREDICATE_RW -> "#be123c";
      case PROCESS, REALTIME -> "#475569";
    };
  }

  private void addText(int x, int y, String text, String attributes) {
    appendMarkup("<text x=\"%d\" y=\"%d\"%s>%s</text>", x, y, attributes, escapeXml(text));
    width = Math.max(width, x + text.length() * CHARACTER_WIDTH + 12);
    height = Math.max(height, y + 12);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void appendMarkup(String format, Object... arguments) {
    body.append(String.format(Locale.ROOT, format, arguments));
  }

  private static String escapeXml(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }
}
