package isofarm.benchmarks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;

/** One RESP connection that shares no code with the product. Replies have the case file's form. */
public final class PlainRespClient implements Closeable {
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final InputStream input;

  public PlainRespClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    input = new BufferedInputStream(socket.getInputStream());
  }

  public void sendRequest(List<String> words) throws IOException {
    StringBuilder text = new StringBuilder("*" + words.size() + "\r\n");
    words.forEach(
        word -> text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n"));
    socket.getOutputStream().write(text.toString().getBytes(ISO_8859_1));
  }

  public JsonNode callCommand(String command) throws IOException {
    sendRequest(List.of(command));
    return readReply();
  }

  public JsonNode readReply() throws IOException {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    String line = readLine();
    if (line.startsWith("+") || line.startsWith("-")) {
      return nodes.textNode(line);
    }
    int number = Integer.parseInt(line.substring(1));
    if (line.startsWith(":")) {
      return nodes.numberNode(number);
    } else if (number < 0) {
      return nodes.nullNode();
    } else if (line.startsWith("$")) {
      String value = new String(input.readNBytes(number), ISO_8859_1);
      readLine();
      return nodes.textNode(value);
    }
    ArrayNode elements = nodes.arrayNode();
    for (int index = 0; index < number; index++) {
      elements.add(readReply());
    }
    return elements;
  }

  public boolean hasReply() throws IOException {
    return input.available() > 0;
  }

  /** Closes the connection, and waits until the server has closed its side. */
  public void closeAndWait() throws IOException {
    try (socket) {
      socket.shutdownOutput();
      input.transferTo(OutputStream.nullOutputStream());
    }
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the connection closed within a reply");
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
