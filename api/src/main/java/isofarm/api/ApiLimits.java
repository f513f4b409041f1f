package isofarm.api;

/** The size limits of requests. */
public final class ApiLimits {
  /** A JSON body that can hold a history or a schedule. */
  public static final long MAX_JSON_BYTES = 256L << 20;

  public static final long MAX_BUNDLE_BYTES = 8L << 30;

  private ApiLimits() {}

  public static void requireWithinLimit(long byteCount, long maxByteCount) {
    if (byteCount > maxByteCount) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the request has " + byteCount + " bytes; the limit is " + maxByteCount + " bytes");
    }
  }
}
