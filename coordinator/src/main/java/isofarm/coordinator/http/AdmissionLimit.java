package isofarm.coordinator.http;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import java.util.concurrent.Callable;

/**
 * Bounds the number and the total size of the requests of one class that hold a server thread.
 * Requests beyond it are refused at once, so that threads remain for heartbeats.
 */
final class AdmissionLimit {
  private final String description;
  private final int maxRequestCount;
  private final long maxByteCount;
  private int requestCount;
  private long byteCount;

  AdmissionLimit(String description, int maxRequestCount, long maxByteCount) {
    this.description = description;
    this.maxRequestCount = maxRequestCount;
    this.maxByteCount = maxByteCount;
  }

  <T> T runAdmitted(long requestBytes, Callable<T> action) throws Exception {
    admitRequest(requestBytes);
    try {
      return action.call();
    } finally {
      releaseRequest(requestBytes);
    }
  }

  /** A request larger than the whole limit is admitted while no other large one is. */
  private synchronized void admitRequest(long requestBytes) {
    if (requestCount == maxRequestCount
        || (byteCount + requestBytes > maxByteCount
            && Math.min(byteCount, requestBytes) > maxByteCount / maxRequestCount)) {
      throw new ApiException(ErrorCode.OVERLOADED, "too many " + description + " are in progress");
    }
    requestCount++;
    byteCount += requestBytes;
  }

  private synchronized void releaseRequest(long requestBytes) {
    requestCount--;
    byteCount -= requestBytes;
  }
}
