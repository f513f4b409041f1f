package isofarm.coordinator.command;

import isofarm.verdict.Waiver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored {@link Waiver}.
 *
 * @param campaignId the campaign that tested the waived build
 * @param groupId the group that a user has muted; null for the other kinds
 * @param memberIds the listed findings and masked cases; empty for an accepted build
 */
public record WaiverRecord(
    Waiver.Kind kind, String campaignId, @Nullable String groupId, List<String> memberIds) {}
