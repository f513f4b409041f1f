package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.report.CampaignSummary;
import isofarm.verdict.FailOn;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that hold an ended campaign.
 *
 * @param stateHash a gzipped snapshot with the campaign and everything that its report depends on
 * @param packHashes ZIP files with the blobs of the campaign's findings, each named by its hash
 * @param summary the campaign's entry in the list of campaigns
 * @param rejectedGroupIds the groups for which {@code any} and {@code introduced} fail the
 *     campaign's build, which a later campaign can test again. Null before format 6
 */
public record ArchiveRef(
    String stateHash,
    List<String> packHashes,
    CampaignSummary summary,
    @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Map<FailOn, List<String>> rejectedGroupIds) {
  public List<String> listRejectedGroupIds(FailOn failOn) {
    return rejectedGroupIds == null ? List.of() : rejectedGroupIds.getOrDefault(failOn, List.of());
  }

  /** Returns which of {@code packCount} packs holds the blob {@code hash}. */
  public static int computePackIndex(String hash, int packCount) {
    return Integer.parseInt(hash.substring(0, 6), 16) % packCount;
  }

  public List<String> listBlobs() {
    return Stream.concat(Stream.of(stateHash), packHashes.stream()).toList();
  }
}
