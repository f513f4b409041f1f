package isofarm.api.campaign;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** An administrator's change to a group. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = GroupEdit.Merge.class, name = "merge"),
  @JsonSubTypes.Type(value = GroupEdit.Split.class, name = "split"),
  @JsonSubTypes.Type(value = GroupEdit.Annotate.class, name = "annotate"),
  @JsonSubTypes.Type(value = GroupEdit.Mute.class, name = "mute")
})
public sealed interface GroupEdit {
  /** Moves the group's present and future cases into {@code targetGroupId}. */
  record Merge(String targetGroupId) implements GroupEdit {}

  /** Moves {@code caseIds} into a new group. */
  record Split(List<String> caseIds) implements GroupEdit {}

  /** Replaces the group's note. */
  record Annotate(String note) implements GroupEdit {}

  /** A muted group is reported, but does not affect exit codes. */
  record Mute(boolean muted) implements GroupEdit {}
}
