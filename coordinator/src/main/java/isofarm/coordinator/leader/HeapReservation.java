package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The share of a {@link DecodeBudget} that one request holds. Less than 1 MiB is free. */
final class HeapReservation {
  static final int MEBIBYTE = 1 << 20;

  /** Shorter than a client's timeout, so that the client gets the refusal and retries. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  private final Semaphore freeMebibytes;
  private final int budgetMebibytes;
  private long chargedBytes;
  private int heldMebibytes;
  private @Nullable ApiException refusal;

  HeapReservation(Semaphore freeMebibytes, int budgetMebibytes) {
    this.freeMebibytes = freeMebibytes;
    this.budgetMebibytes = budgetMebibytes;
  }

  /** Waits until {@code byteCount} further bytes, or the whole budget, are held. */
  void reserveBytes(long byteCount) {
    // Requests that wait while they hold a share could block each other.
    freeMebibytes.release(heldMebibytes);
    heldMebibytes = 0;
    acquireMebibytes(
        (int) Math.min(budgetMebibytes, (chargedBytes + byteCount) / MEBIBYTE), WAIT_TIMEOUT);
  }

  /** Records an allocation. It never waits, because growing requests could wait for each other. */
  void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    if (chargedBytes / MEBIBYTE > budgetMebibytes) {
      throw recordRefusal(
          ErrorCode.TOO_LARGE,
          "the decoded content needs more than %d MiB, which is this coordinator's limit; raise its -Xmx in ISOFARM_JAVA_OPTS"
              .formatted(budgetMebibytes));
    }
    acquireMebibytes((int) (chargedBytes / MEBIBYTE), Duration.ZERO);
  }

  /** Throws the refusal of a charge again, which a parser may have reported as malformed input. */
  void checkRefusal() {
    if (refusal != null) {
      throw refusal;
    }
  }

  void releaseUnchargedBytes() {
    int mebibytes = (int) Math.min(heldMebibytes, chargedBytes / MEBIBYTE);
    freeMebibytes.release(heldMebibytes - mebibytes);
    heldMebibytes = mebibytes;
  }

  void releaseAllBytes() {
    chargedBytes = 0;
    releaseUnchargedBytes();
  }

  private void acquireMebibytes(int totalMebibytes, Duration timeout) {
    if (totalMebibytes <= heldMebibytes) {
      return;
    }
    try {
      if (freeMebibytes.tryAcquire(
          totalMebibytes - heldMebibytes, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        heldMebibytes = totalMebibytes;
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw recordRefusal(ErrorCode.OVERLOADED, "other large requests occupy the coordinator's heap");
  }

  private ApiException recordRefusal(ErrorCode code, String message) {
    refusal = new ApiException(code, message);
    return refusal;
  }
}
