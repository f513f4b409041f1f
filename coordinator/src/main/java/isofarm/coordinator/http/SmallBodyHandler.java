package isofarm.coordinator.http;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Transfers the small bodies of requests and replies without a thread, so that a client which stops
 * sending or reading holds none. Only a client with a token can cause a larger transfer.
 */
final class SmallBodyHandler extends Handler.Wrapper {
  static final int MAX_BYTE_COUNT = 32 << 10;

  private final RequestExecutors executors;

  SmallBodyHandler(RequestExecutors executors) {
    this.executors = executors;
  }

  static boolean hasSmallBody(Request request) {
    return request.getLength() > 0 && request.getLength() <= MAX_BYTE_COUNT;
  }

  /** Lets the selector's thread read a request, since its handler runs on another. */
  @Override
  public InvocationType getInvocationType() {
    return InvocationType.NON_BLOCKING;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    if (!hasSmallBody(request)) {
      dispatchRequest(request, response, callback);
    } else {
      Content.Source.asByteBuffer(
          request,
          Promise.Invocable.from(
              InvocationType.NON_BLOCKING,
              body -> dispatchRequest(new BufferedRequest(request, body), response, callback),
              failure -> {
                request.getConnectionMetaData().getConnection().getEndPoint().close(failure);
                callback.failed(new EofException(failure));
              }));
    }
    return true;
  }

  private void dispatchRequest(Request request, Response response, Callback callback) {
    try {
      executors.selectExecutor(request).execute(() -> forwardRequest(request, response, callback));
    } catch (RejectedExecutionException e) {
      callback.failed(e);
    }
  }

  private void forwardRequest(Request request, Response response, Callback callback) {
    BufferedResponse buffered = new BufferedResponse(request, response);
    try {
      if (!super.handle(
          request,
          buffered,
          Callback.from(() -> callback.completeWith(buffered.lastWrite), callback::failed))) {
        Response.writeError(request, response, callback, HttpStatus.NOT_FOUND_404);
      }
    } catch (Exception e) {
      callback.failed(e);
    }
  }

  private static final class BufferedRequest extends Request.Wrapper {
    private final Content.Source body;

    BufferedRequest(Request request, ByteBuffer body) {
      super(request);
      this.body = Content.Source.from(body);
    }

    @Override
    public Content.Chunk read() {
      return body.read();
    }
  }

  /**
   * Completes a small last write, and each write of a frequent request, at once, and sends a copy
   * of its content.
   */
  private static final class BufferedResponse extends Response.Wrapper {
    private volatile CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    BufferedResponse(Request request, Response response) {
      super(request, response);
    }

    @Override
    public void write(boolean isLast, @Nullable ByteBuffer content, Callback callback) {
      if (!RequestExecutors.isFrequent(getRequest())
          && (!isLast || isCommitted() || BufferUtil.length(content) > MAX_BYTE_COUNT)) {
        super.write(isLast, content, callback);
        return;
      }
      // The caller continues at the position of the content, so the copy must consume it.
      ByteBuffer copy =
          content == null ? null : ByteBuffer.allocate(content.remaining()).put(content).flip();
      lastWrite =
          lastWrite.thenCompose(
              unused -> Callback.Completable.with(done -> super.write(isLast, copy, done)));
      callback.succeeded();
    }
  }
}
