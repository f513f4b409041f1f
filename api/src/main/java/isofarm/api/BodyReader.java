package isofarm.api;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;

/** Converts the body of a successful reply. */
interface BodyReader<T> {
  T readBody(byte[] body) throws IOException;

  /** Returns the handler for one attempt. */
  default HttpResponse.BodyHandler<byte[]> getBodyHandler() {
    return HttpResponse.BodyHandlers.ofByteArray();
  }

  /** Ends the use of a handler. A local error, which no retry would avoid, is thrown unchecked. */
  default void finishAttempt() {}

  /** Returns a reader that streams the body of a successful reply to {@code file}. */
  static BodyReader<Path> forFile(Path file) {
    return new FileBodyReader(file);
  }
}
