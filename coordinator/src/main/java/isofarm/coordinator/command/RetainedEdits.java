package isofarm.coordinator.command;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a group derives from one of its findings, and keeps after that finding's deletion.
 *
 * @param muting null unless a muting covers the group
 */
public record RetainedEdits(String groupId, String note, @Nullable Muting muting) {
  /**
   * The scope of a muting before the deletion.
   *
   * @param sourceGroupId the group that the user muted
   * @param coveredCampaignIndex the latest campaign whose failures the muting covered
   * @param variantKeys the covered variants, each as its cause key and its name
   * @param successorIds the reproductions that replace the deleted finding in a provisional group
   */
  public record Muting(
      String sourceGroupId,
      int coveredCampaignIndex,
      List<List<String>> variantKeys,
      List<String> successorIds) {}
}
