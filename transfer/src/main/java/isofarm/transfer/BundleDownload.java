package isofarm.transfer;

import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.ReplicaAccess;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One download. Each source has its own thread and at most one request, so a slow or dead source
 * delays only the chunks of that request, which {@link ChunkSchedule} repeats elsewhere.
 */
final class BundleDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(BundleDownload.class);
  private static final int PEER_COUNT = 6;
  private static final long MIN_DELAY_MILLIS = 10;
  private static final long MAX_IDLE_DELAY_MILLIS = 200;
  private static final long MAX_RETRY_DELAY_MILLIS = 2_000;

  /** Each further replica is asked for the index after this delay. */
  private static final long INDEX_DELAY_MILLIS = 1_000;

  /** The mean time after which a peer is replaced, so that late workers serve their share too. */
  private static final long PEER_SESSION_MILLIS = 4_000;

  private static final long FAILED_PEER_MILLIS = 30_000;

  private final String hash;
  private final Supplier<ReplicaAccess> replicas;
  private final ExecutorService threads;
  private final CompletableFuture<ChunkIndex> index = new CompletableFuture<>();
  private final CompletableFuture<PartialArchive> archive = new CompletableFuture<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final Set<URI> startedReplicas = new HashSet<>();

  /** The replicas whose latest request has failed. */
  private final Set<ChunkSource> failedReplicas = ConcurrentHashMap.newKeySet();

  private final Set<URI> activePeers = ConcurrentHashMap.newKeySet();
  private final Map<URI, Long> peerRetryNanos = new ConcurrentHashMap<>();
  private final AtomicLong replicaByteCount = new AtomicLong();
  private final AtomicLong peerByteCount = new AtomicLong();
  private volatile List<Peer> knownPeers = List.of();

  private interface Loop {
    void runLoop() throws InterruptedException;
  }

  BundleDownload(String hash, Supplier<ReplicaAccess> replicas, ExecutorService threads) {
    this.hash = hash;
    this.replicas = replicas;
    this.threads = threads;
  }

  /** Waits until a replica has sent the index. */
  ChunkIndex awaitIndex() throws IOException, InterruptedException {
    while (!index.isDone()) {
      startReplicaLoops();
      awaitEvent(index);
    }
    return index.join();
  }

  /** Waits until {@code partial} has every chunk. */
  TransferTotals fillArchive(PartialArchive partial) throws IOException, InterruptedException {
    archive.complete(partial);
    while (!partial.getSchedule().isComplete()) {
      startReplicaLoops();
      startPeerLoops(partial);
      awaitEvent(completion);
    }
    return new TransferTotals(partial.getIndex(), replicaByteCount.get(), peerByteCount.get());
  }

  /** Announces {@code self}, unless it is null, and learns of peers until the download ends. */
  void startPeerExchange(@Nullable Peer self) {
    startLoop(() -> exchangePeers(self));
  }

  /** Ends each thread after its present request. */
  void stopThreads() {
    completion.complete(true);
  }

  private void awaitEvent(CompletableFuture<?> event) throws IOException, InterruptedException {
    try {
      CompletableFuture.anyOf(completion, event).get(50, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      LOGGER.trace("bundle {} is incomplete", hash);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ApiException refusal) {
        throw refusal;
      }
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private void startLoop(Loop loop) {
    threads.execute(
        () -> {
          try {
            loop.runLoop();
          } catch (InterruptedException | RuntimeException e) {
            completion.completeExceptionally(e);
          }
        });
  }

  /** The list of endpoints grows when the membership changes. */
  private void startReplicaLoops() {
    ReplicaAccess access = replicas.get();
    List<URI> endpoints = new ArrayList<>(access.endpoints());
    Collections.shuffle(endpoints);
    for (URI endpoint : endpoints) {
      long indexDelayMillis = startedReplicas.size() * INDEX_DELAY_MILLIS;
      if (startedReplicas.add(endpoint)) {
        ChunkSource source = ChunkSource.forReplica(endpoint, hash, access);
        startLoop(() -> downloadFromReplica(source, indexDelayMillis));
      }
    }
  }

  private void downloadFromReplica(ChunkSource source, long indexDelayMillis)
      throws InterruptedException {
    awaitArchive(indexDelayMillis);
    boolean hasWarned = false;
    long delayMillis = MIN_DELAY_MILLIS;
    while (!completion.isDone()) {
      try {
        if (!index.isDone()) {
          index.complete(source.fetchIndex());
        } else if (!archive.isDone()) {
          awaitArchive(MAX_IDLE_DELAY_MILLIS);
        } else if (!downloadRange(source, null, archive.join(), replicaByteCount)) {
          sleepRandomly(MAX_IDLE_DELAY_MILLIS);
        }
        delayMillis = MIN_DELAY_MILLIS;
        failedReplicas.remove(source);
      } catch (IOException | ApiException e) {
        failedReplicas.add(source);
        if (e instanceof ApiException refusal && isFinal(refusal)) {
          throw refusal;
        }
        if (e instanceof IOException && !hasWarned && !completion.isDone()) {
          LOGGER.warn("cannot download from {}, and retrying: {}", source, e.toString());
          hasWarned = true;
        }
        delayMillis = Math.min(4 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        sleepRandomly(delayMillis);
      }
    }
  }

  /** While a token is being rotated, some replicas refuse it and others still accept it. */
  private boolean isFinal(ApiException refusal) {
    return refusal.getCode() == ErrorCode.UNAUTHENTICATED
        ? failedReplicas.size() >= replicas.get().endpoints().size()
        : !refusal.getCode().isRetryable();
  }

  private void awaitArchive(long timeoutMillis) {
    CompletableFuture.anyOf(archive, completion)
        .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
        .join();
  }

  /** All workers ask the same replica, which {@code hash} selects, until that one fails. */
  private void exchangePeers(@Nullable Peer self) throws InterruptedException {
    int replicaIndex = hash.hashCode();
    long delayMillis = MAX_IDLE_DELAY_MILLIS;
    do {
      ReplicaAccess access = replicas.get();
      List<URI> endpoints = access.endpoints().stream().sorted().toList();
      URI endpoint = endpoints.get(Math.floorMod(replicaIndex, endpoints.size()));
      try {
        knownPeers = ChunkSource.forReplica(endpoint, hash, access).exchangePeers(self);
      } catch (IOException | ApiException e) {
        LOGGER.debug("{} did not list the peers of bundle {}: {}", endpoint, hash, e.toString());
        replicaIndex++;
      }
      sleepRandomly(delayMillis);
      delayMillis = Math.min(2 * delayMillis, PEER_SESSION_MILLIS);
    } while (!completion.isDone());
  }

  private void startPeerLoops(PartialArchive partial) {
    List<Peer> peers = new ArrayList<>(knownPeers);
    Collections.shuffle(peers);
    long nowNanos = System.nanoTime();
    for (Peer peer : peers) {
      if (activePeers.size() < PEER_COUNT
          && nowNanos - peerRetryNanos.getOrDefault(peer.endpoint(), nowNanos) >= 0
          && activePeers.add(peer.endpoint())) {
        startLoop(() -> downloadFromPeer(peer, partial));
      }
    }
  }

  private void downloadFromPeer(Peer peer, PartialArchive partial) throws InterruptedException {
    long sessionMillis =
        PEER_SESSION_MILLIS / 2 + ThreadLocalRandom.current().nextLong(PEER_SESSION_MILLIS);
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(sessionMillis);
    try {
      ChunkSource source = ChunkSource.forPeer(peer, hash);
      long delayMillis = MIN_DELAY_MILLIS;
      while (!completion.isDone() && System.nanoTime() - endNanos < 0) {
        BitSet available = source.fetchStoredChunks();
        partial.getSchedule().setPeerChunks(peer.endpoint(), available);
        if (downloadRange(source, available, partial, peerByteCount)) {
          delayMillis = MIN_DELAY_MILLIS;
        } else {
          delayMillis = Math.min(2 * delayMillis, MAX_IDLE_DELAY_MILLIS);
          sleepRandomly(delayMillis);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.debug("peer {} did not serve bundle {}: {}", peer, hash, e.toString());
      peerRetryNanos.put(
          peer.endpoint(), System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FAILED_PEER_MILLIS));
    } finally {
      partial.getSchedule().removePeer(peer.endpoint());
      activePeers.remove(peer.endpoint());
    }
  }

  /** Returns false if none of the chunks in {@code available} is needed now. */
  private boolean downloadRange(
      ChunkSource source, @Nullable BitSet available, PartialArchive partial, AtomicLong byteCount)
      throws IOException {
    ChunkSchedule schedule = partial.getSchedule();
    ChunkRange range = schedule.reserveRange(available, System.nanoTime()).orElse(null);
    if (range == null) {
      return false;
    }
    try (InputStream reply = source.openRange(range)) {
      for (int chunk = range.start(); chunk < range.end() && !completion.isDone(); chunk++) {
        byte[] content = new byte[partial.getIndex().getSize(chunk)];
        byteCount.addAndGet(reply.readNBytes(content, 0, content.length));
        if (!partial.storeChunk(chunk, content)) {
          throw new IOException("chunk " + chunk + " is truncated or has the wrong hash");
        }
      }
    } finally {
      schedule.releaseRange(range);
      if (schedule.isComplete()) {
        completion.complete(true);
      }
    }
    return true;
  }

  private static void sleepRandomly(long maxMillis) throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextLong(maxMillis / 2, maxMillis));
  }
}
