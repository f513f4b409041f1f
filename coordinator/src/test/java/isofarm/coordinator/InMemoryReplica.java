package isofarm.coordinator;

import isofarm.api.ApiException;
import isofarm.api.status.Member;
import isofarm.base.DurableFiles;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.replication.Application;
import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.Replica;
import isofarm.replication.ReplicaStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A replica that always leads and applies each command at once. Only its blobs are files. */
final class InMemoryReplica implements Replica {
  static final Member MEMBER = new Member("r1", "localhost", 1, 2);

  final List<byte[]> log = new ArrayList<>();
  long term = 1;
  volatile boolean areBlobsLost;
  volatile Runnable onReadBarrier = () -> {};

  private final Application application;
  private final Path blobDirectory;
  final List<Set<BlobHash>> retainedSets = new CopyOnWriteArrayList<>();

  InMemoryReplica(Application application, Path blobDirectory) {
    this.application = application;
    this.blobDirectory = blobDirectory;
  }

  @Override
  public synchronized CompletableFuture<byte[]> submitCommand(byte[] command) {
    log.add(command);
    return CompletableFuture.completedFuture(application.applyCommand(command));
  }

  @Override
  public CompletableFuture<byte[]> submitCommand(byte[] command, List<BlobHash> blobs) {
    return submitCommand(command);
  }

  @Override
  public CompletableFuture<Void> submitReadBarrier() {
    onReadBarrier.run();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized BlobHash stageBlob(InputStream content) throws IOException {
    byte[] bytes = content.readAllBytes();
    BlobHash hash = BlobHash.computeHash(bytes);
    if (!Files.exists(fetchBlob(hash))) {
      Files.createDirectories(blobDirectory);
      Files.write(fetchBlob(hash), bytes);
    }
    return hash;
  }

  @Override
  public BlobHash stageReplacementBlob(InputStream content) throws IOException {
    return stageBlob(content);
  }

  @Override
  public Path fetchBlob(BlobHash hash) {
    if (areBlobsLost) {
      throw ApiException.forLostBlob("no replica has blob " + hash.hex());
    }
    return blobDirectory.resolve(hash.hex());
  }

  @Override
  public Closeable retainBlobs(Set<BlobHash> hashes) {
    retainedSets.add(hashes);
    return () -> retainedSets.remove(hashes);
  }

  /** Deletes what a real replica deletes once every pin has expired. */
  void collectGarbage(Set<BlobHash> referenced) throws IOException {
    for (Path file : DurableFiles.listDirectory(blobDirectory)) {
      BlobHash hash = new BlobHash(file.getFileName().toString());
      if (!referenced.contains(hash)
          && retainedSets.stream().noneMatch(hashes -> hashes.contains(hash))) {
        Files.delete(file);
      }
    }
  }

  @Override
  public synchronized ReplicaStatus getStatus() {
    return new ReplicaStatus(
        MEMBER.id(),
        ReplicaStatus.Role.LEADER,
        term,
        MEMBER.id(),
        null,
        log.size(),
        List.of(ClusterConfig.convertToPeer(MEMBER)),
        0,
        new ReplicaStatus.DiskUsage(0, 0, 0, 0, 0));
  }

  @Override
  public CompletableFuture<Void> changeMembership(List<Peer> members) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forceColdStart() {}

  @Override
  public CompletableFuture<?> prepareExit() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {}
}
