package isofarm.coordinator.http;

import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;
import static io.javalin.http.HandlerType.PUT;
import static isofarm.coordinator.http.RequestBodies.readSmallJson;

import io.javalin.http.Context;
import isofarm.api.ApiException;
import isofarm.api.ApiLimits;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.Identifier;
import isofarm.base.TimeSource;
import isofarm.coordinator.leader.Administration;
import isofarm.coordinator.leader.BundleStore;
import isofarm.coordinator.leader.ReplicatedState;
import isofarm.coordinator.leader.Services;
import isofarm.coordinator.setup.Role;
import isofarm.replication.BlobHash;
import isofarm.replication.ReplicationException;
import isofarm.transfer.ChunkRange;
import isofarm.transfer.PeerRequest;
import isofarm.transfer.PeerTracker;
import isofarm.transfer.StoredArchive;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;

/** The routes of bundles. Every open replica answers those that download one. */
final class BundleRoutes {
  /** A build can hold secrets, so the read token, which monitoring holds too, gets none. */
  private static final Set<Role> ROLES = Set.of(Role.WORKER, Role.TRIAGE);

  private static final Set<Role> UPLOAD_ROLES = Set.of(Role.SUBMIT);
  private static final Set<Role> INDEX_ROLES = Set.of(Role.WORKER, Role.TRIAGE, Role.SUBMIT);
  private static final Duration INDEX_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicatedState state;
  private final Administration administration;
  private final Router router;
  private final BundleStore bundles;
  private final PeerTracker peers = new PeerTracker(TimeSource.SYSTEM);
  private final AdmissionLimit downloads =
      new AdmissionLimit("bundle downloads", 16, Long.MAX_VALUE);
  private final AdmissionLimit followerChunks =
      new AdmissionLimit("chunk downloads", 16, Long.MAX_VALUE);

  /** The leader's cores and network also serve the leases. */
  private final AdmissionLimit leaderChunks =
      new AdmissionLimit("chunk downloads", 4, Long.MAX_VALUE);

  private interface ArchiveAction {
    void writeReply(Context context, String hash, StoredArchive archive) throws IOException;
  }

  BundleRoutes(Services services, Router router) {
    this.state = services.state();
    this.administration = services.administration();
    this.router = router;
    this.bundles = new BundleStore(state);
  }

  void addRoutes() {
    router.addLeaderRoute(GET, "/v1/bundles/{hash}", UPLOAD_ROLES, this::findBundle);
    router.addLeaderRoute(PUT, "/v1/bundles/{hash}", UPLOAD_ROLES, this::saveBundle);
    addArchiveRoute(
        "content",
        ROLES,
        () -> downloads,
        (context, hash, archive) ->
            writeRange(context, hash, archive, new ChunkRange(0, archive.index().countChunks())));
    addArchiveRoute(
        "index",
        INDEX_ROLES,
        () -> downloads,
        (context, hash, archive) -> {
          byte[] index = archive.index().encodeIndex();
          startReply(context, index.length).write(index);
        });
    addArchiveRoute(
        "chunks/{range}",
        ROLES,
        () -> state.getReplica().getStatus().isOpenLeader() ? leaderChunks : followerChunks,
        (context, hash, archive) ->
            writeRange(
                context,
                hash,
                archive,
                ChunkRange.parseRange(context.pathParam("range"), archive.index())));
    router.addLocalRoute(
        POST,
        "/v1/bundles/{hash}/peers",
        Set.of(Role.WORKER),
        context -> {
          PeerRequest request = readSmallJson(context, PeerRequest.class);
          return peers.announcePeer(requireBundle(context), request.sender());
        });
  }

  private void addArchiveRoute(
      String suffix, Set<Role> roles, Supplier<AdmissionLimit> limit, ArchiveAction action) {
    router.addLocalRoute(
        GET,
        "/v1/bundles/{hash}/" + suffix,
        roles,
        context -> {
          String hash = requireBundle(context);
          return limit
              .get()
              .runAdmitted(
                  0,
                  () -> {
                    action.writeReply(context, hash, bundles.openArchive(hash, INDEX_TIMEOUT));
                    return Router.Written.ALREADY;
                  });
        });
  }

  private Object findBundle(Context context) throws IOException {
    String hash = state.readLocal(view -> view.requireBundle(context.pathParam("hash")));
    // A blob that no reachable replica has gives 404, after which the client uploads it again.
    try {
      var unused = state.getReplica().fetchBlob(new BlobHash(hash));
    } catch (ReplicationException.BlobNotFound e) {
      throw new ApiException(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()));
    }
    return new Identifier(hash);
  }

  private Identifier saveBundle(Context context) throws IOException, InterruptedException {
    InputStream content = RequestBodies.openBody(context, ApiLimits.MAX_BUNDLE_BYTES);
    String baseHash = context.queryParam("base");
    if (baseHash != null) {
      content =
          bundles.applyDelta(
              state.readLocal(view -> view.requireBundle(baseHash)), content, INDEX_TIMEOUT);
    }
    return administration.saveBundle(context.pathParam("hash"), content);
  }

  /** Only the leader can tell that a bundle does not exist, since a follower may lag. */
  private String requireBundle(Context context) {
    long term = state.requireOpen().term();
    try {
      return state.readLocal(view -> view.requireBundle(context.pathParam("hash")));
    } catch (ApiException e) {
      state.requireLeader();
      state.confirmTerm(term);
      return state.readLocal(view -> view.requireBundle(context.pathParam("hash")));
    }
  }

  private void writeRange(Context context, String hash, StoredArchive archive, ChunkRange range)
      throws IOException {
    bundles.writeRange(
        hash, archive, range, startReply(context, range.countBytes(archive.index())));
  }

  private static OutputStream startReply(Context context, long byteCount) throws IOException {
    context.res().setContentLengthLong(byteCount);
    return context.contentType("application/octet-stream").res().getOutputStream();
  }
}
