package isofarm.yardstick.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.net.Socket;

/** Passes the requests of one socket to its session. */
record Connection(Socket socket, Session session) implements Runnable {
  @Override
  public void run() {
    try (socket) {
      socket.setTcpNoDelay(true);
      var input = new BufferedInputStream(socket.getInputStream());
      var output = socket.getOutputStream();
      while (true) {
        output.write(session.handleRequest(Resp.readRequest(input)).getBytes(ISO_8859_1));
      }
    } catch (IOException disconnection) {
      session.handleRequest("ROLLBACK");
    }
  }
}
