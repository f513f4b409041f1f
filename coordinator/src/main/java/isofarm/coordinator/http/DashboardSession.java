package isofarm.coordinator.http;

import isofarm.coordinator.setup.Role;
import isofarm.coordinator.state.SessionIds;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One login to the dashboard. Browsers send cookies to every port of a host, so the cookie is
 * signed with the token instead of being that token. Only a logout is stored, in the replicated
 * state.
 */
record DashboardSession(String id, Role role) {
  static final Duration LIFETIME = Duration.ofDays(30);
  static final String ID_FORMAT = "[0-9a-f-]{36}";

  private static final Pattern COOKIE_FORMAT =
      Pattern.compile(
          "(?<text>(?<id>" + ID_FORMAT + ")\\.(?<expiry>\\d{1,12}))\\.(?<signature>\\w+)");

  static String createCookie(Authenticator authenticator, Role role) {
    String text =
        SessionIds.createId(Instant.now()) + "." + Instant.now().plus(LIFETIME).getEpochSecond();
    return text + "." + authenticator.signText(role, text);
  }

  /**
   * Returns nothing if {@code cookie} has expired or lacks the signature of a role that may read.
   */
  static Optional<DashboardSession> parseCookie(Authenticator authenticator, String cookie) {
    Matcher parts = COOKIE_FORMAT.matcher(cookie);
    if (!parts.matches()
        || Long.parseLong(parts.group("expiry")) < Instant.now().getEpochSecond()) {
      return Optional.empty();
    }
    return authenticator
        .findSigner(parts.group("text"), parts.group("signature"))
        .filter(role -> role.includesRole(Role.READ))
        .map(role -> new DashboardSession(parts.group("id"), role));
  }
}
