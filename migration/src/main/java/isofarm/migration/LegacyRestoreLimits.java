package isofarm.migration;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** A restore in a log of formats 1 to 3 fails where its release refused the backup's state. */
public final class LegacyRestoreLimits {
  private static final int MAX_FORMAT = 3;

  private LegacyRestoreLimits() {}

  /** Throws unless {@code content} has such a format, and Jackson's default parser reads it. */
  public static void validateSnapshot(byte[] content) throws IOException {
    int format = new ObjectMapper().readTree(content).path("format").asInt();
    if (format > MAX_FORMAT) {
      throw new IOException(
          "the snapshot has format " + format + "; expected at most " + MAX_FORMAT);
    }
  }
}
