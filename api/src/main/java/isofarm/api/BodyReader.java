package isofarm.api;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Converts the body of a successful reply. */
interface BodyReader<T> {
  T readBody(byte[] body) throws IOException;

  default HttpResponse.BodyHandler<byte[]> getBodyHandler() {
    return HttpResponse.BodyHandlers.ofByteArray();
  }

  /** Returns a reader that streams the body of a successful reply to {@code file}. */
  static BodyReader<Path> forFile(Path file) {
    return new BodyReader<>() {
      @Override
      public Path readBody(byte[] body) {
        return file;
      }

      @Override
      public HttpResponse.BodyHandler<byte[]> getBodyHandler() {
        return response ->
            response.statusCode() == 200
                ? HttpResponse.BodySubscribers.mapping(
                    HttpResponse.BodySubscribers.ofFile(
                        file,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.TRUNCATE_EXISTING),
                    unused -> new byte[0])
                : HttpResponse.BodySubscribers.ofByteArray();
      }
    };
  }
}
