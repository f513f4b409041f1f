package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.coordinator.command.ArchiveRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Pruning;
import isofarm.coordinator.state.ArchivePolicy;
import isofarm.coordinator.state.ArchivedState;
import isofarm.coordinator.state.StateView;
import isofarm.replication.ReplicationException;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the archives of ended campaigns, and answers queries from them. Its methods block. */
public final class ArchiveStore {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveStore.class);

  /** Each read verifies the hash of a whole pack, which takes about 20 ms at this size. */
  private static final long PACK_BYTES = 32L << 20;

  /** A lost blob can return with a replica or an upload, and its finding can be deleted. */
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(10);

  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private final ReplicatedState state;

  /**
   * By id, the time of the next attempt at each campaign with a lost blob or without disk space,
   * which would otherwise block the archiving of all later ones.
   */
  private final Map<String, Long> retryNanosByCampaignId = new ConcurrentHashMap<>();

  /** The download of a report reads one archive many times. Guarded by this. */
  private SoftReference<ArchivedState> cachedState = new SoftReference<>(null);

  private String cachedStateHash = "";

  /** The part of a query that runs without the lock of the live state. */
  private interface DeferredRead<T> {
    T getValue() throws IOException;
  }

  ArchiveStore(ReplicatedState state) {
    this.state = state;
  }

  /**
   * Runs {@code query} on the campaign's archive if it has one, and otherwise on the live state.
   */
  public <T> T readCampaign(String campaignId, Function<StateView, T> query) throws IOException {
    return readState(view -> view.getArchives().extractArchivedCampaign(campaignId), query);
  }

  private <T> T readState(
      Function<StateView, Optional<ArchivePolicy.Extract>> extractor, Function<StateView, T> query)
      throws IOException {
    // One read makes the choice and the live query, so that no pruning comes between them.
    DeferredRead<T> result =
        state.readLocal(
            view -> {
              Optional<ArchivePolicy.Extract> extract = extractor.apply(view);
              if (extract.isPresent()) {
                return () -> readArchive(extract.get(), query);
              }
              T value = query.apply(view);
              return () -> value;
            });
    return result.getValue();
  }

  /** Archives the oldest campaign that is due, and returns whether another one may be due. */
  public boolean archiveDueCampaign() throws IOException {
    long nowNanos = state.getClock().getNanos();
    retryNanosByCampaignId.values().removeIf(retryNanos -> nowNanos - retryNanos >= 0);
    ArchivePolicy.Extract extract =
        state
            .readLocal(
                view -> view.getArchives().extractDueCampaign(retryNanosByCampaignId.keySet()))
            .orElse(null);
    if (extract == null) {
      return false;
    }
    try {
      return archiveCampaign(extract);
    } catch (ApiException | ReplicationException.DiskFull | CompletionException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      if (!(cause instanceof ReplicationException.DiskFull)
          && !(cause instanceof ApiException refusal && refusal.isBlobLost())) {
        throw e;
      }
      LOG.warn("campaign {} is not archived: {}", extract.campaignId(), e.getMessage());
      retryNanosByCampaignId.put(extract.campaignId(), nowNanos + RETRY_INTERVAL.toNanos());
      return true;
    }
  }

  /** The other values of {@code --fail-on} fail only once for each bug. */
  private static Map<FailOn, List<String>> listRejectedGroupIds(
      CampaignReport report, ArchivedState copy, @Nullable ArchiveRef previous) {
    Map<FailOn, List<String>> idsByRule = new EnumMap<>(FailOn.class);
    for (FailOn failOn : List.of(FailOn.ANY, FailOn.INTRODUCED)) {
      Set<String> ids = new LinkedHashSet<>();
      report.groups().stream()
          .filter(group -> ReportVerdict.failsBuild(group, List.of(failOn)))
          .forEach(group -> ids.add(group.id()));
      // The report no longer has a group whose findings were deleted.
      if (previous != null
          && report.buildDecisions().stream()
              .anyMatch(each -> each.failOn() == failOn && each.status() == ExitStatus.FAILED)) {
        ids.addAll(
            previous.rejectedGroupIds() == null
                ? copy.listDeletedFailureGroupIds(failOn)
                : previous.listRejectedGroupIds(failOn));
      }
      if (!ids.isEmpty()) {
        idsByRule.put(failOn, List.copyOf(ids));
      }
    }
    return idsByRule;
  }

  private boolean archiveCampaign(ArchivePolicy.Extract extract) throws IOException {
    String id = extract.campaignId();
    ArchiveRef previous = extract.archive();
    ArchivedState copy =
        previous == null ? new ArchivedState(id, extract.snapshot()) : loadState(previous);
    if (previous != null) {
      copy.applyChanges(extract);
    }
    CampaignReport report = copy.getView().getReports().getReport(id);
    CampaignSummary summary = report.summary();
    List<String> packHashes =
        stagePacks(
            copy.listBlobs(), 1 + (int) (summary.totals().uploadedBytes() / PACK_BYTES), previous);
    ArchiveRef archive =
        new ArchiveRef(
            stageState(copy, previous),
            packHashes,
            summary,
            listRejectedGroupIds(report, copy, previous));
    Optional<Pruning> pruning =
        previous == null ? copy.pruneAndVerify() : Optional.of(Pruning.NONE);
    if (pruning.isEmpty()) {
      LOG.warn("campaign {} stays in memory, because later reports depend on all of it", id);
    }
    Command command =
        new Command.ArchiveCampaign(id, extract.revision(), archive, pruning.orElse(Pruning.NONE));
    return state.submitCommand(command, archive.listBlobs(), Boolean.class).join();
  }

  /** Returns a finding or a case, from memory or from its campaign's archive. */
  StateView.StoredFinding getFinding(String id) throws IOException {
    return readState(
        view ->
            view.getArchives()
                .findArchive(id)
                .flatMap(
                    archive -> view.getArchives().extractArchivedCampaign(archive.summary().id())),
        view -> view.getFinding(id));
  }

  Optional<String> findArchivedId(String campaignId, String historyHash) throws IOException {
    Optional<ArchivePolicy.Extract> extract =
        state.readLocal(view -> view.getArchives().extractArchivedCampaign(campaignId));
    return extract.isEmpty()
        ? Optional.empty()
        : readArchive(extract.get(), view -> view.findFindingId(campaignId, historyHash));
  }

  /** Opens the blob {@code hash}, which the finding or case {@code id} references. */
  InputStream openFindingBlob(String id, String hash) throws IOException {
    return openBlob(hash, state.readLocal(view -> view.getArchives().findArchive(id)).orElse(null));
  }

  private InputStream openBlob(String hash, @Nullable ArchiveRef archive) throws IOException {
    if (archive != null) {
      List<String> packHashes = archive.packHashes();
      Path file =
          state.fetchBlob(packHashes.get(ArchiveRef.computePackIndex(hash, packHashes.size())));
      try (ZipFile pack = new ZipFile(file.toFile())) {
        ZipEntry entry = pack.getEntry(hash);
        if (entry != null) {
          return new ByteArrayInputStream(pack.getInputStream(entry).readAllBytes());
        }
      }
    }
    return Files.newInputStream(state.fetchBlob(hash));
  }

  private synchronized <T> T readArchive(
      ArchivePolicy.Extract extract, Function<StateView, T> query) throws IOException {
    ArchiveRef archive = Objects.requireNonNull(extract.archive());
    ArchivedState archived = archive.stateHash().equals(cachedStateHash) ? cachedState.get() : null;
    if (archived == null) {
      archived = loadState(archive);
      cachedState = new SoftReference<>(archived);
      cachedStateHash = archive.stateHash();
    }
    archived.applyChanges(extract);
    return query.apply(archived.getView());
  }

  private ArchivedState loadState(ArchiveRef archive) throws IOException {
    try (InputStream input = new GZIPInputStream(openBlob(archive.stateHash(), null))) {
      return new ArchivedState(archive.summary().id(), input.readAllBytes());
    }
  }

  private String stageState(ArchivedState archived, @Nullable ArchiveRef previous)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(archived.encodeSnapshot());
    }
    return stageBytes(bytes, previous);
  }

  /** Only a new archive frees the space of deleted findings, so a full disk must accept it. */
  private String stageBytes(ByteArrayOutputStream bytes, @Nullable ArchiveRef previous)
      throws IOException {
    return previous == null
        ? state.stageBytes(bytes.toByteArray())
        : state
            .getReplica()
            .stageReplacementBlob(new ByteArrayInputStream(bytes.toByteArray()))
            .hex();
  }

  /**
   * With a constant time, a pack whose findings are unchanged keeps its hash and takes no space.
   */
  private static ZipEntry createEntry(String name) {
    ZipEntry entry = new ZipEntry(name);
    entry.setTimeLocal(ENTRY_TIME);
    return entry;
  }

  private List<String> stagePacks(Set<String> hashes, int packCount, @Nullable ArchiveRef previous)
      throws IOException {
    List<String> packHashes = new ArrayList<>();
    for (int index = 0; index < packCount; index++) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      int packIndex = index;
      Set<String> missingHashes = new TreeSet<>(hashes);
      missingHashes.removeIf(hash -> ArchiveRef.computePackIndex(hash, packCount) != packIndex);
      try (ZipOutputStream pack = new ZipOutputStream(bytes)) {
        // Every blob of a finding is compressed already.
        pack.setLevel(Deflater.NO_COMPRESSION);
        for (String previousHash : previous == null ? List.<String>of() : previous.packHashes()) {
          copyEntries(previousHash, missingHashes, pack);
        }
        for (String hash : missingHashes) {
          pack.putNextEntry(createEntry(hash));
          Files.copy(state.fetchBlob(hash), pack);
        }
      }
      packHashes.add(stageBytes(bytes, previous));
    }
    return packHashes;
  }

  /** Copies those of {@code missingHashes} that a pack holds, and removes them from that set. */
  private void copyEntries(String packHash, Set<String> missingHashes, ZipOutputStream output)
      throws IOException {
    try (ZipFile pack = new ZipFile(state.fetchBlob(packHash).toFile())) {
      for (ZipEntry entry : Collections.list(pack.entries())) {
        if (missingHashes.remove(entry.getName())) {
          output.putNextEntry(createEntry(entry.getName()));
          pack.getInputStream(entry).transferTo(output);
        }
      }
    }
  }
}
