package isofarm.report;

/** The bytes of one file, and the value of its Content-Type header. */
public record Content(String mediaType, byte[] bytes) implements Dashboard.Response {
  static Content forPath(String path, byte[] bytes) {
    String mediaType =
        switch (path.substring(path.lastIndexOf('.') + 1)) {
          case "html" -> "text/html; charset=utf-8";
          case "json" -> "application/json";
          case "xml" -> "application/xml";
          case "finding" -> "application/octet-stream";
          default -> "text/plain; charset=utf-8";
        };
    return new Content(mediaType, bytes);
  }
}
