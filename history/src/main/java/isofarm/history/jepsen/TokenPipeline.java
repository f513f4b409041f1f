package isofarm.history.jepsen;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs a tokenizer, with its input and decompression, in a second thread and hands its tokens over
 * in batches. A failure is thrown after the tokens that precede it.
 */
final class TokenPipeline implements Tokenizer, AutoCloseable {
  private static final int BATCH_CAPACITY = 1 << 14;
  private static final int MAXIMUM_BATCH_COUNT = 32;

  private static final class Batch {
    final long[] tokens = new long[BATCH_CAPACITY];
    final String[] texts = new String[BATCH_CAPACITY];
    final int[] lineNumbers = new int[BATCH_CAPACITY];
    int size;
    boolean isLast;
    @Nullable Throwable failure;
  }

  private final BlockingQueue<Batch> emptyBatches = new LinkedBlockingQueue<>();
  private final BlockingQueue<Batch> filledBatches = new LinkedBlockingQueue<>();
  private final Thread producer;

  private Batch batch = new Batch();
  private int nextIndex;

  TokenPipeline(Tokenizer source) {
    producer = new Thread(() -> produceBatches(source), "tokenizer");
    producer.setDaemon(true);
    producer.start();
  }

  @Override
  public long readToken() throws IOException {
    if (nextIndex == batch.size) {
      takeBatch();
    }
    return batch.tokens[nextIndex++];
  }

  @Override
  public String getText() {
    return batch.texts[nextIndex - 1];
  }

  @Override
  public int getLineNumber() {
    return batch.lineNumbers[nextIndex - 1];
  }

  private void takeBatch() throws IOException {
    do {
      if (batch.failure instanceof IOException failure) {
        throw failure;
      } else if (batch.failure instanceof RuntimeException failure) {
        throw failure;
      } else if (batch.failure instanceof Error failure) {
        throw failure;
      } else if (batch.isLast) {
        throw new IllegalStateException("readToken was called after END_OF_INPUT");
      }
      emptyBatches.add(batch);
      try {
        batch = filledBatches.take();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("reading was interrupted");
      }
      nextIndex = 0;
    } while (batch.size == 0);
  }

  private void produceBatches(Tokenizer source) {
    try {
      Batch target = emptyBatches.take();
      for (int batchCount = 1; ; ) {
        try {
          fillBatch(source, target);
          if (!target.isLast && emptyBatches.isEmpty() && batchCount++ < MAXIMUM_BATCH_COUNT) {
            emptyBatches.add(new Batch());
          }
        } catch (EOFException e) {
          target.failure =
              JepsenReader.createError(source.getLineNumber(), "the compressed file is truncated");
        } catch (IOException | RuntimeException | Error e) {
          target.failure = e;
        }
        boolean isFinished = target.isLast || target.failure != null;
        filledBatches.add(target);
        if (isFinished) {
          return;
        }
        target = emptyBatches.take();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The consumer closed the pipeline.
    }
  }

  /** Reads no field of the pipeline, whose cache line the consumer writes for every token. */
  private static void fillBatch(Tokenizer source, Batch target) throws IOException {
    int size = 0;
    try {
      long token = 0;
      for (; size < BATCH_CAPACITY && token != Token.END_OF_INPUT; size++) {
        token = source.readToken();
        target.tokens[size] = token;
        target.lineNumbers[size] = source.getLineNumber();
        if (Token.hasText(token)) {
          target.texts[size] = source.getText();
        }
      }
      target.isLast = token == Token.END_OF_INPUT;
    } finally {
      target.size = size;
    }
  }

  @Override
  public void close() {
    producer.interrupt();
  }
}
