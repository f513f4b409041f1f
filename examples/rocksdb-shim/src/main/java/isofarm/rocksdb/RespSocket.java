package isofarm.rocksdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;

/** RESP2 framing on one connection. */
final class RespSocket implements Closeable {
  private static final int MAX_LENGTH = 16 << 20;

  private final Socket socket;
  private final DataInputStream input;
  private final OutputStream output;

  RespSocket(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    this.socket = socket;
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new BufferedOutputStream(socket.getOutputStream());
  }

  /** Returns the words of the next request, or throws EOFException if the client has closed. */
  List<byte[]> readRequest() throws IOException {
    List<byte[]> words = new ArrayList<>();
    for (int remainingCount = readLength('*'); remainingCount > 0; remainingCount--) {
      byte[] word = new byte[readLength('$')];
      input.readFully(word);
      input.skipNBytes(2);
      words.add(word);
    }
    return words;
  }

  void sendReply(Reply reply) throws IOException {
    writeReply(reply);
    output.flush();
  }

  /** Returns whether the client has closed the connection, without consuming a request. */
  boolean isClosedByClient() throws IOException {
    socket.setSoTimeout(1);
    try {
      input.mark(1);
      boolean closed = input.read() < 0;
      input.reset();
      return closed;
    } catch (SocketTimeoutException noInput) {
      return false;
    } finally {
      socket.setSoTimeout(0);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private int readLength(char type) throws IOException {
    if (input.readByte() != type) {
      throw new ProtocolException("expected '" + type + "' in an array of bulk strings");
    }
    int length = 0;
    for (byte digit = input.readByte(); digit != '\r'; digit = input.readByte()) {
      length = length * 10 + digit - '0';
      if (digit < '0' || digit > '9' || length > MAX_LENGTH) {
        throw new ProtocolException("expected a length from 0 to " + MAX_LENGTH);
      }
    }
    input.skipNBytes(1);
    return length;
  }

  private void writeReply(Reply reply) throws IOException {
    if (reply instanceof Reply.Line line) {
      writeLine(line.text().replace('\r', ' ').replace('\n', ' '));
    } else if (reply instanceof Reply.Bulk bulk) {
      writeLine("$" + bulk.bytes().length);
      output.write(bulk.bytes());
      writeLine("");
    } else if (reply instanceof Reply.Array array) {
      writeLine("*" + array.elements().size());
      for (Reply element : array.elements()) {
        writeReply(element);
      }
    }
  }

  private void writeLine(String text) throws IOException {
    output.write((text + "\r\n").getBytes(ISO_8859_1));
  }
}
