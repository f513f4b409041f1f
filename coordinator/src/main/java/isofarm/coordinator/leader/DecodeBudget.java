package isofarm.coordinator.leader;

import com.github.luben.zstd.ZstdInputStream;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.history.finding.Finding;
import isofarm.history.format.FindingFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Bounds the heap that decoded findings occupy. A finding of 5 MB decodes to 200 MB, so the size of
 * the request says little, and an upload that exhausted the heap would end every leader in turn.
 */
final class DecodeBudget {
  /** Recorded runs need 2 to 3 times their decompressed size, verification included. */
  private static final int HEAP_BYTES_PER_CONTENT_BYTE = 4;

  /** Decoding keeps a core busy, so more at once would only delay the commits. */
  private static final int MAX_CONCURRENT_COUNT =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int MEBIBYTE = 1 << 20;

  private final int budgetMebibytes;
  private final Semaphore freeMebibytes;

  DecodeBudget(long budgetBytes) {
    budgetMebibytes = (int) Math.min(Integer.MAX_VALUE, budgetBytes / MEBIBYTE);
    freeMebibytes = new Semaphore(budgetMebibytes, true);
  }

  /** Waits for heap space, and applies {@code reader} to the decoded finding. */
  <T> T readFinding(byte[] encoded, Function<Finding, T> reader) {
    int mebibytes = Math.max(estimateMebibytes(encoded), budgetMebibytes / MAX_CONCURRENT_COUNT);
    freeMebibytes.acquireUninterruptibly(mebibytes);
    try {
      return reader.apply(FindingFormat.decodeFinding(encoded));
    } finally {
      freeMebibytes.release(mebibytes);
    }
  }

  private int estimateMebibytes(byte[] encoded) {
    long maxContentBytes = (long) budgetMebibytes * MEBIBYTE / HEAP_BYTES_PER_CONTENT_BYTE;
    long contentBytes = 0;
    byte[] buffer = new byte[64 << 10];
    try (InputStream content = new ZstdInputStream(new ByteArrayInputStream(encoded))) {
      for (int length; contentBytes <= maxContentBytes && (length = content.read(buffer)) >= 0; ) {
        contentBytes += length;
      }
    } catch (IOException e) {
      throw new ApiException(
          ErrorCode.INVALID, "the finding cannot be decompressed: " + e.getMessage());
    }
    if (contentBytes > maxContentBytes) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the finding decompresses to more than %d MiB, which is this coordinator's limit; raise its -Xmx in ISOFARM_JAVA_OPTS"
              .formatted(maxContentBytes / MEBIBYTE));
    }
    return (int) (contentBytes * HEAP_BYTES_PER_CONTENT_BYTE / MEBIBYTE);
  }
}
