package isofarm.verdict;

import java.util.List;

/**
 * The immutable decision that some failures of one build are known.
 *
 * @param campaignIndex the campaign that tested {@code build}, or named it as its baseline; the
 *     waiver applies from that campaign on, and a reported one after it
 * @param findingIds the listed findings; empty for {@code ACCEPTED}, which lists everything
 * @param firstFixIndex the first campaign whose build can end the waiver by a fix
 */
public record Waiver(
    Kind kind, BuildId build, int campaignIndex, List<String> findingIds, int firstFixIndex) {
  /** Who wrote a waiver, and so for which values of {@code --fail-on} it counts. */
  public enum Kind {
    /** Written by {@code group mute}. It counts for every value. */
    MUTED,
    /** Written by {@code accept} or {@code baseline}. The latest counts for {@code introduced}. */
    ACCEPTED,
    /** Written by a printed final verdict. It counts for {@code new} and {@code regressed}. */
    REPORTED
  }

  public Waiver {
    findingIds = List.copyOf(findingIds);
  }

  /** Creates a waiver that any later campaign can end. */
  public Waiver(Kind kind, BuildId build, int campaignIndex, List<String> findingIds) {
    this(kind, build, campaignIndex, findingIds, campaignIndex + 1);
  }
}
