package isofarm.coordinator.leader;

import com.github.luben.zstd.ZstdInputStream;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.history.finding.Finding;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.JsonHeapMeter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that decoded findings, schedules and request bodies occupy. A finding of 5 MB
 * decodes to 200 MB, so the size of the request says little, and an upload that exhausted the heap
 * would end every leader in turn.
 */
public final class DecodeBudget {
  /** Recorded runs need 2 to 3 times their decompressed size, verification included. */
  private static final int HEAP_BYTES_PER_CONTENT_BYTE = 4;

  /** Decoding keeps a core busy, so more at once would only delay the commits. */
  private static final int MAX_CONCURRENT_COUNT =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int MEBIBYTE = HeapReservation.MEBIBYTE;
  private static final ThreadLocal<@Nullable HeapReservation> REQUEST_RESERVATION =
      new ThreadLocal<>();

  private final int budgetMebibytes;
  private final Semaphore freeMebibytes;
  private final Semaphore decodePermits = new Semaphore(MAX_CONCURRENT_COUNT, true);

  DecodeBudget(long budgetBytes) {
    budgetMebibytes = (int) Math.min(Integer.MAX_VALUE, budgetBytes / MEBIBYTE);
    // Unfair, so that an upload does not wait behind the downloads of a large finding.
    freeMebibytes = new Semaphore(budgetMebibytes);
  }

  /**
   * Runs the handler of a request. What it decodes on this thread stays charged until it returns,
   * or until the future that it returns completes.
   */
  public <T> T runRequest(Callable<T> handler) throws Exception {
    HeapReservation reservation = new HeapReservation(freeMebibytes, budgetMebibytes);
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    REQUEST_RESERVATION.set(reservation);
    try {
      T reply = handler.call();
      if (reply instanceof CompletableFuture<?> future) {
        completion = future;
      }
      return reply;
    } catch (IOException | RuntimeException e) {
      reservation.checkRefusal();
      throw e;
    } finally {
      REQUEST_RESERVATION.remove();
      var unused = completion.whenComplete((value, failure) -> reservation.releaseAllBytes());
    }
  }

  /** Charges the parsed form of {@code json} to the request that this thread handles, if any. */
  public static InputStream meterJson(InputStream json) {
    HeapReservation reservation = REQUEST_RESERVATION.get();
    return reservation == null ? json : new JsonHeapMeter(json, reservation::chargeBytes);
  }

  /** Waits for heap space, and applies {@code reader} to the decoded finding. */
  <T> T readFinding(byte[] encoded, Function<Finding, T> reader) {
    HeapReservation request = REQUEST_RESERVATION.get();
    HeapReservation reservation =
        request != null ? request : new HeapReservation(freeMebibytes, budgetMebibytes);
    reservation.reserveBytes((long) estimateMebibytes(encoded) * MEBIBYTE);
    decodePermits.acquireUninterruptibly();
    try {
      return reader.apply(FindingFormat.decodeFinding(encoded, reservation::chargeBytes));
    } finally {
      decodePermits.release();
      if (request == null) {
        reservation.releaseAllBytes();
      } else {
        reservation.releaseUnchargedBytes();
      }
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
