package isofarm.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.replication.tls.SelfSignedTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A worker's HTTPS server, which gives the chunks of its archives to its peers. */
final class ChunkServer implements AutoCloseable {
  private static final int THREAD_COUNT = 32;
  private static final Pattern ROUTE = Pattern.compile("/v1/bundles/(\\w+)/chunks(?:/(.*))?");

  static {
    // The JDK's server has no other settings. Without the limits, a silent client keeps its thread.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "20");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
  }

  private final HttpsServer server;
  private final ThreadPoolExecutor threads;
  private final Peer self;
  private final Map<String, Offer> offers = new ConcurrentHashMap<>();

  private record Offer(StoredArchive archive, Supplier<BitSet> storedChunks) {}

  /** Starts listening at {@code address}, with a new certificate and a new access key. */
  ChunkServer(InetSocketAddress address, ThreadFactory threadFactory) throws IOException {
    SelfSignedTls tls = SelfSignedTls.generateCertificate();
    byte[] accessKey = new byte[32];
    new SecureRandom().nextBytes(accessKey);
    server = HttpsServer.create(address, 256);
    String host = address.getAddress().getHostAddress().replaceFirst("%.*", "");
    self =
        new Peer(
            URI.create(
                "https://%s:%d"
                    .formatted(
                        host.contains(":") ? "[" + host + "]" : host,
                        server.getAddress().getPort())),
            tls.certificateHash(),
            HexFormat.of().formatHex(accessKey));
    threads =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory);
    threads.allowCoreThreadTimeOut(true);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
    server.setExecutor(threads);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  Peer describeSelf() {
    return self;
  }

  void offerArchive(String hash, StoredArchive archive, Supplier<BitSet> storedChunks) {
    offers.values().removeIf(offer -> !Files.exists(offer.archive().file()));
    offers.put(hash, new Offer(archive, storedChunks));
  }

  /** Serves the archive of {@code hash}, if it is offered, from {@code file}. */
  void relocateArchive(String hash, Path file) {
    offers.computeIfPresent(
        hash,
        (unused, offer) ->
            new Offer(new StoredArchive(file, offer.archive().index()), offer.storedChunks()));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String authorization = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
      if (!MessageDigest.isEqual(
          authorization.getBytes(UTF_8), ("Bearer " + self.accessKey()).getBytes(UTF_8))) {
        exchange.sendResponseHeaders(ErrorCode.UNAUTHENTICATED.getHttpStatus(), -1);
        return;
      }
      Matcher route = ROUTE.matcher(exchange.getRequestURI().getRawPath());
      Offer offer = route.matches() ? offers.get(route.group(1)) : null;
      if (offer == null) {
        exchange.sendResponseHeaders(ErrorCode.NOT_FOUND.getHttpStatus(), -1);
      } else if (route.group(2) == null) {
        byte[] bitmap = offer.storedChunks().get().toByteArray();
        exchange.sendResponseHeaders(200, bitmap.length == 0 ? -1 : bitmap.length);
        exchange.getResponseBody().write(bitmap);
      } else {
        writeRange(exchange, offer.archive(), route.group(2));
      }
    }
  }

  /** The receiver verifies the chunks. */
  private static void writeRange(HttpExchange exchange, StoredArchive archive, String rangeText)
      throws IOException {
    try (FileChannel channel = FileChannel.open(archive.file())) {
      ChunkRange range = ChunkRange.parseRange(rangeText, archive.index());
      exchange.sendResponseHeaders(200, range.countBytes(archive.index()));
      for (int chunk = range.start(); chunk < range.end(); chunk++) {
        exchange.getResponseBody().write(archive.index().readChunk(chunk, channel));
      }
    } catch (ApiException e) {
      exchange.sendResponseHeaders(e.getCode().getHttpStatus(), -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
