package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MarkdownLinksTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("```.*?```", Pattern.DOTALL);
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?!\\w+:)(?<path>[^)#\\s]*)(?:#(?<anchor>[^)]*))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  @Test
  void relativeLinksAndAnchorsResolve() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : listPages()) {
      Matcher link = RELATIVE_LINK.matcher(readProse(page));
      while (link.find()) {
        Path target = link.group("path").isEmpty() ? page : page.resolveSibling(link.group("path"));
        String anchor = link.group("anchor");
        if (!Files.exists(target) || (anchor != null && !listAnchors(target).contains(anchor))) {
          brokenLinks.add(IsofarmProcess.ROOT.relativize(page) + ": " + link.group());
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  private static List<Path> listPages() throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String name :
        List.of(
            "README.md",
            "CHANGELOG.md",
            "docs",
            "journal",
            "benchmarks/README.md",
            "standin/README.md",
            "yardstick/README.md")) {
      try (Stream<Path> files = Files.walk(IsofarmProcess.ROOT.resolve(name))) {
        files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
      }
    }
    return pages;
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }

  /** Returns the anchors that GitHub derives from the headings. */
  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(readProse(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(text -> text.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }
}
