package isofarm.api;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Streams the body of a successful reply to a file, and tells write errors from network errors. */
final class FileBodyReader implements BodyReader<Path> {
  private final Path file;
  private volatile OutputStream output = OutputStream.nullOutputStream();
  private volatile @Nullable IOException writeFailure;

  FileBodyReader(Path file) {
    this.file = file;
  }

  @Override
  public Path readBody(byte[] body) {
    return file;
  }

  @Override
  public HttpResponse.BodyHandler<byte[]> getBodyHandler() {
    OutputStream attemptOutput;
    try {
      attemptOutput = Files.newOutputStream(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output = attemptOutput;
    return response ->
        response.statusCode() == 200
            ? HttpResponse.BodySubscribers.mapping(
                HttpResponse.BodySubscribers.ofByteArrayConsumer(
                    chunk -> chunk.ifPresent(bytes -> writeChunk(attemptOutput, bytes))),
                unused -> new byte[0])
            : HttpResponse.BodySubscribers.ofByteArray();
  }

  private synchronized void writeChunk(OutputStream attemptOutput, byte[] bytes) {
    // An abandoned attempt can still deliver a chunk.
    if (attemptOutput.equals(output)) {
      try {
        attemptOutput.write(bytes);
      } catch (IOException e) {
        writeFailure = e;
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public synchronized void finishAttempt() {
    OutputStream attemptOutput = output;
    output = OutputStream.nullOutputStream();
    try (attemptOutput) {
      IOException failure = writeFailure;
      if (failure != null) {
        throw new IOException("cannot write " + file + ": " + failure.getMessage(), failure);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
