package isofarm.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.base.InvalidInputException;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Maps tokens to roles, in constant time. */
public final class Authenticator {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String ROLE_ATTRIBUTE = "isofarm.role";

  private final Map<Role, String> tokens;

  private Authenticator(Map<Role, String> tokens) {
    this.tokens = tokens;
  }

  public static Authenticator loadTokens(ClusterDirectory directory) throws IOException {
    Map<Role, String> tokens = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      // The configuration directory of an earlier version lacks these tokens.
      if (!Set.of(Role.TRIAGE, Role.SUBMIT).contains(role)
          || Files.exists(directory.getTokenFile(role))) {
        tokens.put(role, ClusterDirectory.readToken(directory.getTokenFile(role)));
      }
    }
    if (Set.copyOf(tokens.values()).size() < tokens.size()) {
      throw new InvalidInputException("the token files in " + directory.path() + " must differ");
    }
    return new Authenticator(tokens);
  }

  /** Returns the role of the request's bearer token, which must include one of {@code roles}. */
  Role requireRole(Context context, Set<Role> roles) {
    String header = Objects.requireNonNullElse(context.header("Authorization"), "");
    boolean isBearer = header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    Role role =
        findRole(isBearer ? header.substring(BEARER_PREFIX.length()) : "")
            .orElseThrow(
                () -> new ApiException(ErrorCode.UNAUTHENTICATED, "the token is missing or wrong"));
    if (roles.stream().noneMatch(role::includesRole)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN, "the " + role + " token does not permit this request");
    }
    context.attribute(ROLE_ATTRIBUTE, role);
    return role;
  }

  /** Returns the role of a request that has passed {@link #requireRole}. */
  static Role getRole(Context context) {
    return Objects.requireNonNull(context.attribute(ROLE_ATTRIBUTE));
  }

  Optional<Role> findRole(String token) {
    return tokens.entrySet().stream()
        .filter(entry -> areEqual(token.strip(), entry.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the HMAC of {@code text} with the token of {@code role} as its key. */
  String signText(Role role, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(
              Objects.requireNonNull(tokens.get(role)).getBytes(UTF_8), mac.getAlgorithm()));
      return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides HmacSHA256", e);
    }
  }

  Optional<Role> findSigner(String text, String signature) {
    return tokens.keySet().stream()
        .filter(role -> areEqual(signature, signText(role, text)))
        .findFirst();
  }

  private static boolean areEqual(String candidate, String secret) {
    return MessageDigest.isEqual(candidate.getBytes(UTF_8), secret.getBytes(UTF_8));
  }
}
