package isofarm.yardstick;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** isofarm may be tuned on the development part. The reserved part is only for measuring. */
enum Part {
  DEVELOPMENT,
  RESERVED;

  @JsonValue
  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
