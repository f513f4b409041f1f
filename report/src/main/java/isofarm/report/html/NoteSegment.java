package isofarm.report.html;

import isofarm.report.table.ControlCharacters;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A part of a note that is either plain text or one web address. */
public record NoteSegment(String text, boolean isUrl) {
  /** Punctuation at the end belongs to the sentence. */
  private static final Pattern URL = Pattern.compile("https?://[^\\s<>\"]*[^\\s<>\".,;:!?)\\]']");

  public static List<NoteSegment> splitNote(String note) {
    String text = ControlCharacters.escapeLog(note);
    List<NoteSegment> segments = new ArrayList<>();
    int endIndex = 0;
    for (Matcher url = URL.matcher(text); url.find(); endIndex = url.end()) {
      segments.add(new NoteSegment(text.substring(endIndex, url.start()), false));
      segments.add(new NoteSegment(url.group(), true));
    }
    segments.add(new NoteSegment(text.substring(endIndex), false));
    return segments;
  }
}
