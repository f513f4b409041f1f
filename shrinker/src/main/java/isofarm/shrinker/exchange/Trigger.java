package isofarm.shrinker.exchange;

import java.util.List;

/** What replays on one build have shown to cause the failure of a case. */
sealed interface Trigger {
  /** A thread must stay in one of {@code windows} while other steps run. */
  record Race(List<Window> windows, boolean needsBackgroundWork) implements Trigger {}

  /** A fault must do what {@code description} says, in words that do not vary between cases. */
  record Damage(String description) implements Trigger {}

  /** The case fails without any overlap, and no replay tells its bug from others of that kind. */
  record Serial() implements Trigger {}

  /** {@code reason} completes a sentence that starts with "a case". */
  record Unknown(String reason) implements Trigger {}
}
