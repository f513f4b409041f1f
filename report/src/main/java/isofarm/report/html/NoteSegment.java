package isofarm.report.html;

import isofarm.report.table.ControlCharacters;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A part of a note that is either plain text or one web address. */
public record NoteSegment(String text, boolean isUrl) {
  /** Punctuation at the end belongs to the sentence, unless it closes a parenthesis of the URL. */
  private static final Pattern URL = Pattern.compile("https?://[^\\s<>\"]*[^\\s<>\".,;:!?)\\]']");

  public static List<NoteSegment> splitNote(String note) {
    String text = ControlCharacters.escapeLog(note);
    List<NoteSegment> segments = new ArrayList<>();
    int endIndex = 0;
    for (Matcher url = URL.matcher(text); url.find(); ) {
      segments.add(new NoteSegment(text.substring(endIndex, url.start()), false));
      long openCount = countCharacters(url.group(), '(') - countCharacters(url.group(), ')');
      endIndex = url.end();
      while (openCount-- > 0 && text.startsWith(")", endIndex)) {
        endIndex++;
      }
      segments.add(new NoteSegment(text.substring(url.start(), endIndex), true));
    }
    segments.add(new NoteSegment(text.substring(endIndex), false));
    return segments;
  }

  private static long countCharacters(String text, char character) {
    return text.chars().filter(each -> each == character).count();
  }
}
