package isofarm.standin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A blocking RESP client whose replies have the form of {@link TestDatabases#formatReply}. */
final class RespClient {
  final Socket socket;
  private final InputStream input;

  RespClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  static String encodeRequest(String... words) {
    StringBuilder request = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return request.toString();
  }

  void sendBytes(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  String executeRequest(String... words) throws IOException {
    sendBytes(encodeRequest(words));
    return readReply();
  }

  String readReply() throws IOException {
    String line = readLine();
    if (line.equals("$-1")) {
      return "nil";
    }
    if (line.startsWith("$")) {
      String value = new String(input.readNBytes(Integer.parseInt(line.substring(1))), ISO_8859_1);
      assertThat(readLine()).isEmpty();
      return value;
    }
    if (!line.startsWith("*")) {
      return line;
    }
    List<String> elements = new ArrayList<>();
    for (int count = Integer.parseInt(line.substring(1)); count > 0; count--) {
      elements.add(readReply());
    }
    return "[" + String.join(" ", elements) + "]";
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("connection closed");
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }
}
