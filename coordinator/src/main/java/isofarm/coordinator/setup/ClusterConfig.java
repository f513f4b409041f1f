package isofarm.coordinator.setup;

import isofarm.api.status.Member;
import isofarm.base.InvalidInputException;
import isofarm.replication.Peer;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The content of {@code cluster.json}.
 *
 * @param tls whether the API uses HTTPS; required unless every member is on loopback
 */
public record ClusterConfig(int format, List<Member> members, boolean tls) {
  public static final int FORMAT = 1;

  private static final Pattern LOOPBACK =
      Pattern.compile("localhost|127(\\.\\d{1,3}){3}|::1", Pattern.CASE_INSENSITIVE);

  public ClusterConfig {
    if (format != FORMAT) {
      throw new InvalidInputException("format is " + format + "; this version reads " + FORMAT);
    }
    if (members.isEmpty() || members.stream().map(Member::id).distinct().count() < members.size()) {
      throw new InvalidInputException("members must be a non-empty list with distinct ids");
    }
    for (Member member : members) {
      validateMember(member, tls);
    }
  }

  /** Returns a configuration that uses TLS if {@code forceTls} or if any member requires it. */
  public static ClusterConfig forMembers(List<Member> members, boolean forceTls) {
    boolean isLocal = members.stream().map(Member::host).allMatch(ClusterConfig::isLoopback);
    return new ClusterConfig(FORMAT, members, forceTls || !isLocal);
  }

  /** Returns whether {@code host} is loopback on every machine, without consulting a resolver. */
  public static boolean isLoopback(String host) {
    return LOOPBACK.matcher(host).matches();
  }

  public static Peer convertToPeer(Member member) {
    return new Peer(member.id(), member.host(), member.peerPort());
  }

  public Member getMember(String id) {
    return members.stream()
        .filter(member -> member.id().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "unknown replica id '"
                        + id
                        + "'; expected one of "
                        + members.stream().map(Member::id).toList()));
  }

  public URI formatEndpoint(Member member) {
    return formatEndpoint(member, tls);
  }

  public List<URI> listEndpoints() {
    return members.stream().map(this::formatEndpoint).toList();
  }

  private static URI formatEndpoint(Member member, boolean tls) {
    try {
      return new URI(
          tls ? "https" : "http", null, member.host(), member.apiPort(), null, null, null);
    } catch (java.net.URISyntaxException e) {
      throw new InvalidInputException("invalid host '" + member.host() + "': " + e.getReason(), e);
    }
  }

  private static void validateMember(Member member, boolean tls) {
    if (!tls && !isLoopback(member.host())) {
      throw new InvalidInputException(
          "host " + member.host() + " is not a loopback address, so tls must be true");
    }
    if (member.apiPort() < 1 || member.apiPort() > 65535) {
      throw new InvalidInputException("api_port must be 1 to 65535, got " + member.apiPort());
    }
    formatEndpoint(member, tls);
    try {
      convertToPeer(member);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()), e);
    }
  }
}
