package isofarm.sandbox.database;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;

/** Just enough of each wire protocol for one kind of transaction. An error starts with "-". */
enum Protocol {
  /** isofarm's target protocol. */
  RESP(null) {
    @Override
    List<String> createTransaction(int key, int value) {
      return List.of(
          "BEGIN " + System.getProperty("isolation", "snapshot-isolation"),
          "GET k" + key,
          "PUT k" + key + " " + value,
          "COMMIT");
    }

    @Override
    String encodeStatement(String statement) {
      String[] words = statement.split(" ", -1);
      StringBuilder request = new StringBuilder("*").append(words.length).append("\r\n");
      for (String word : words) {
        request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
      return request.toString();
    }

    @Override
    String decodeReply(String input) {
      int lineEnd = input.indexOf("\r\n");
      boolean isBulk = input.startsWith("$") && !input.startsWith("$-");
      return lineEnd < 0 || (isBulk && input.indexOf("\r\n", lineEnd + 2) < 0) ? null : input;
    }
  },

  POSTGRESQL(prependLength("\0\3\0\0user\0postgres\0\0")) {
    @Override
    List<String> createTransaction(int key, int value) {
      return List.of(
          "BEGIN ISOLATION LEVEL SERIALIZABLE",
          "SELECT v FROM kv WHERE k = " + key,
          "INSERT INTO kv VALUES ("
              + key
              + ", "
              + value
              + ") ON CONFLICT (k) DO UPDATE SET v = excluded.v",
          "COMMIT");
    }

    @Override
    List<String> createSchema() {
      return List.of("CREATE TABLE IF NOT EXISTS kv (k int PRIMARY KEY, v int)");
    }

    @Override
    String encodeStatement(String statement) {
      return "Q" + prependLength(statement + "\0");
    }

    @Override
    String decodeReply(String input) {
      return input.startsWith("Z\0\0\0\5", input.length() - 6)
          ? (input.startsWith("E") ? "-" : "+") + input
          : null;
    }
  },

  /** The handshake is a HandshakeResponse41 for root without a password. */
  MARIADB(prependHeader(1, "\1\u0082\0\0\0\0\0\1\10" + "\0".repeat(23) + "root\0\0")),

  MYSQL(
      prependHeader(
          1, "\1\u0082\10\0\0\0\0\1\10" + "\0".repeat(23) + "root\0\0caching_sha2_password\0")),

  /** etcd's JSON gateway. A statement is a path and a body. */
  ETCD(null) {
    @Override
    List<String> createTransaction(int key, int value) {
      String keyMember = "\"key\":\"" + encodeBase64("k" + key) + "\"";
      return List.of(
          "range {" + keyMember + "}",
          "put {" + keyMember + ",\"value\":\"" + encodeBase64("" + value) + "\"}");
    }

    @Override
    String encodeStatement(String statement) {
      String[] parts = statement.split(" ", 2);
      return "POST /v3/kv/"
          + parts[0]
          + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
          + parts[1].length()
          + "\r\n\r\n"
          + parts[1];
    }

    @Override
    String decodeReply(String input) {
      boolean isComplete =
          input.endsWith("}") || input.endsWith("}\r\n0\r\n\r\n") || input.endsWith("json\r\n\r\n");
      return isComplete ? (input.startsWith("HTTP/1.1 200") ? "+" : "-") + input : null;
    }
  };

  /** Null if there is none. */
  final String handshake;

  Protocol(String handshake) {
    this.handshake = handshake;
  }

  List<String> createSchema() {
    return this == MARIADB || this == MYSQL
        ? List.of(
            "CREATE DATABASE IF NOT EXISTS test",
            "CREATE TABLE IF NOT EXISTS test.kv (k int PRIMARY KEY, v int)")
        : List.of();
  }

  /** The default methods are those of MariaDB and MySQL. */
  List<String> createTransaction(int key, int value) {
    return List.of(
        "BEGIN",
        "SELECT v FROM test.kv WHERE k = " + key,
        "INSERT INTO test.kv VALUES ("
            + key
            + ", "
            + value
            + ") ON DUPLICATE KEY UPDATE v = "
            + value,
        "COMMIT");
  }

  String encodeStatement(String statement) {
    return prependHeader(0, "\3" + statement);
  }

  /** Returns null unless {@code input} is a complete reply. */
  String decodeReply(String input) {
    int packetCount = 0;
    int eofCount = 0;
    for (int start = 0; start + 5 <= input.length(); ) {
      int end = start + 4 + input.charAt(start) + (input.charAt(start + 1) << 8);
      char type = input.charAt(start + 4);
      // The greeting has the sequence number 0. A result set ends with its second EOF packet.
      packetCount += input.charAt(start + 3) == 0 ? 0 : 1;
      eofCount += type == 0xfe ? 1 : 0;
      if (end > input.length()) {
        break;
      } else if (type == 0xff || (packetCount == 1 && type == 0) || eofCount == 2) {
        return (type == 0xff ? "-" : "+") + input;
      }
      start = end;
    }
    return null;
  }

  private static String prependLength(String body) {
    return new String(
            ByteBuffer.allocate(4).putInt(body.length() + 4).array(), StandardCharsets.ISO_8859_1)
        + body;
  }

  private static String prependHeader(int sequenceNumber, String body) {
    return ""
        + (char) (body.length() & 0xff)
        + (char) (body.length() >> 8)
        + '\0'
        + (char) sequenceNumber
        + body;
  }

  private static String encodeBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
  }
}
