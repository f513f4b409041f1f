package isofarm.yardstick.server;

import isofarm.yardstick.mutation.Mutant;
import isofarm.yardstick.mutation.MutatingClassLoader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The target process, which prints its port. Arguments: ENGINE PORT DATA_DIRECTORY DRIFT
 * COMMIT_THRESHOLD BUG...
 */
public final class Server {
  /** A campaign has at most this many sessions. */
  private static final int BACKLOG = 1024;

  private Server() {}

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    var options =
        new ServerOptions(
            EngineType.parsePrefix(arguments[0]),
            Path.of(arguments[2]),
            Double.parseDouble(arguments[3]),
            Integer.parseInt(arguments[4]),
            List.of(arguments).subList(5, arguments.length));
    int port = Integer.parseInt(arguments[1]);
    Engine engine = openEngine(options);
    engine.startTimers();
    try (var listener = new ServerSocket(port, BACKLOG, InetAddress.getLoopbackAddress())) {
      System.out.println(listener.getLocalPort());
      for (long sessionId = 1; ; sessionId++) {
        new Thread(new Connection(listener.accept(), new Session(engine, options, sessionId)))
            .start();
      }
    }
  }

  static Engine openEngine(ServerOptions options) throws IOException, ReflectiveOperationException {
    var mutants = new ArrayList<Mutant>();
    for (String bugName : options.bugNames()) {
      Mutant.parseName(bugName).ifPresent(mutants::add);
    }
    ClassLoader loader =
        mutants.isEmpty() ? Server.class.getClassLoader() : new MutatingClassLoader(mutants);
    return loader
        .loadClass(options.engineType().getClassName())
        .asSubclass(Engine.class)
        .getConstructor(ServerOptions.class)
        .newInstance(options);
  }
}
