package isofarm.transfer;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The chunks from {@code start} up to, but without, {@code end}. */
public record ChunkRange(int start, int end) {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,9})-(\\d{1,9})");

  /** Parses the result of {@link #formatRange}, which must lie within {@code index}. */
  public static ChunkRange parseRange(String text, ChunkIndex index) {
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      int start = Integer.parseInt(matcher.group(1));
      int end = Integer.parseInt(matcher.group(2));
      if (start < end
          && end <= Math.min(index.countChunks(), start + ChunkIndex.MAX_RANGE_LENGTH)) {
        return new ChunkRange(start, end);
      }
    }
    throw new ApiException(
        ErrorCode.INVALID,
        "expected START-END with 1 to %d of the %d chunks, got '%s'"
            .formatted(ChunkIndex.MAX_RANGE_LENGTH, index.countChunks(), text));
  }

  String formatRange() {
    return start + "-" + end;
  }

  public long countBytes(ChunkIndex index) {
    return index.getOffset(end) - index.getOffset(start);
  }
}
