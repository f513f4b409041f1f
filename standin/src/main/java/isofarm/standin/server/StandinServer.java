package isofarm.standin.server;

import isofarm.shim.Feature;
import isofarm.shim.server.Connection;
import isofarm.shim.server.EventLoop;
import isofarm.shim.server.RequestHandler;
import isofarm.shim.server.Service;
import isofarm.standin.engine.Reply;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.List;
import java.util.SplittableRandom;

/** Serves a database on the shim library's event loop, whose thread is the only engine thread. */
public final class StandinServer implements Service {
  private final Database database;
  private final Noise noise;
  private final EventLoop eventLoop;
  private final Timers timers;
  private final SplittableRandom random = new SplittableRandom();

  /** {@code port} and {@code selector} are those of the {@link EventLoop}. */
  public StandinServer(Database database, Noise noise, int port, Selector selector)
      throws IOException {
    this.database = database;
    this.noise = noise;
    eventLoop = new EventLoop(this, port, selector);
    timers = new Timers(eventLoop);
  }

  public int getPort() throws IOException {
    return eventLoop.getPort();
  }

  /** Serves connections until the process ends. */
  public void serveForever() throws IOException {
    if (noise.backgroundGcNanos > 0) {
      scheduleGarbageCollection();
    }
    eventLoop.serveConnections();
  }

  /** Runs {@code task} now, and again {@code intervalNanos} after the end of each run. */
  public void repeatTask(long intervalNanos, Runnable task) {
    task.run();
    timers.scheduleTask(intervalNanos, () -> repeatTask(intervalNanos, task));
  }

  @Override
  public RequestHandler openSession(Connection connection) {
    return noise.affectsStatements()
        ? new NoisySession(database, connection, noise, timers, random)
        : database.openSession(new ConnectionSink(connection));
  }

  @Override
  public boolean supportsBatches() {
    return database.features.contains(Feature.BATCH);
  }

  @Override
  public List<Integer> listWaits() {
    return database.listWaits();
  }

  @Override
  public void finishIteration() {
    database.continueRunnableStatements();
  }

  private void scheduleGarbageCollection() {
    timers.scheduleTask(
        random.nextLong(2 * noise.backgroundGcNanos),
        () -> {
          database.engine.runTask("gc");
          scheduleGarbageCollection();
        });
  }

  private record ConnectionSink(Connection connection) implements ReplySink {
    @Override
    public void sendReply(Reply reply) {
      connection.sendReply(reply);
    }
  }
}
