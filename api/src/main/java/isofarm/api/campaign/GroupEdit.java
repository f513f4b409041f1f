package isofarm.api.campaign;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /**
   * Replaces the group's note.
   *
   * @param expectedNote if not null, the edit is refused if it would overwrite any other note
   */
  record Annotate(String note, @Nullable String expectedNote) implements GroupEdit {
    public Annotate(String note) {
      this(note, null);
    }
  }

  /** A muted group is reported, but does not affect exit codes. */
  record Mute(@JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) boolean muted)
      implements GroupEdit {}
}
