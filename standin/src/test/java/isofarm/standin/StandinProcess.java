package isofarm.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A stand-in process started through {@link StandinCommand}. */
final class StandinProcess implements AutoCloseable {
  final Process process;
  private final List<RespClient> clients = new ArrayList<>();
  private int port;

  StandinProcess(Path dataDirectory, String... arguments) throws IOException {
    List<String> command =
        StandinCommand.build(arguments).stream()
            .map(
                word -> word.replace("{port}", "0").replace("{data_dir}", dataDirectory.toString()))
            .toList();
    process = new ProcessBuilder(command).start();
  }

  RespClient openConnection() throws IOException {
    if (port == 0) {
      port = Integer.parseInt(process.inputReader(UTF_8).readLine());
    }
    RespClient client = new RespClient(port);
    clients.add(client);
    return client;
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    for (RespClient client : clients) {
      client.socket.close();
    }
  }
}
