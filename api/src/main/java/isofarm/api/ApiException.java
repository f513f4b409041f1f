package isofarm.api;

/** A request that failed with an {@link ApiError}. */
public final class ApiException extends RuntimeException {
  private static final String LOST_BLOB_SUFFIX = " intact; restore a backup";
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public ApiException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the error for a blob of which no replica has an intact copy. */
  public static ApiException forLostBlob(String message) {
    return new ApiException(ErrorCode.NOT_FOUND, message + LOST_BLOB_SUFFIX);
  }

  public boolean isBlobLost() {
    return String.valueOf(getMessage()).endsWith(LOST_BLOB_SUFFIX);
  }
}
