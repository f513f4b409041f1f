package isofarm.standin.server;

import java.util.Locale;

/** The optional features of the target protocol. */
public enum Feature {
  APPEND,
  DELETE,
  SCAN,
  LOCK,
  WAITS,
  RESET,
  MAINTAIN,
  YIELD,
  READ_ONLY;

  public String getProtocolName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
