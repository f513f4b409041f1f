package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.CodeAddress;
import isofarm.sandbox.binary.CodeRole;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The instruction of a thread and the calls that have led to it.
 *
 * <p>A location is the kind, a colon, and the addresses with commas between them. The identifier of
 * a binary and a plus sign precede each address that is in another binary than the previous one:
 * {@code atomic:5be0c1a7+8c3f0,09d2e4f1+1a2b,3c4d}.
 */
final class CallStack {
  /** The first address of a location. */
  record Origin(SiteKind kind, int binaryId, int address) {}

  record Address(int binaryId, int address) {}

  private static final Pattern ADDRESS =
      Pattern.compile("\\G[:,](?:([0-9a-f]{8})\\+)?([0-9a-f]{1,8})(?=,|$)");

  /** The innermost first. A caller's address lies within its call instruction. */
  final List<CodeAddress> addresses;

  /** Whether the innermost code outside the standard libraries is the application's. */
  final boolean isApplication;

  private final @Nullable String[] locationsByKind = new String[SiteKind.values().length];

  CallStack(List<CodeAddress> addresses) {
    this.addresses = addresses;
    isApplication =
        addresses.stream()
                .map(CodeAddress::role)
                .filter(role -> role != CodeRole.LIBRARY)
                .findFirst()
                .orElse(CodeRole.LIBRARY)
            == CodeRole.APPLICATION;
  }

  /** Returns no address for text that is no location in native code. */
  static List<Address> parseAddresses(String location) {
    List<Address> addresses = new ArrayList<>();
    Matcher matcher = ADDRESS.matcher(location);
    matcher.region(Math.max(0, location.indexOf(':')), location.length());
    int binaryId = 0;
    while (matcher.find()) {
      binaryId =
          matcher.group(1) == null ? binaryId : Integer.parseUnsignedInt(matcher.group(1), 16);
      addresses.add(new Address(binaryId, Integer.parseUnsignedInt(matcher.group(2), 16)));
    }
    return addresses;
  }

  static @Nullable Origin parseOrigin(String location) {
    List<Address> addresses = parseAddresses(location);
    for (SiteKind kind : SiteKind.values()) {
      if (!addresses.isEmpty() && location.startsWith(formatKind(kind) + ":")) {
        return new Origin(kind, addresses.get(0).binaryId(), addresses.get(0).address());
      }
    }
    return null;
  }

  static String formatKind(SiteKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  boolean isGo() {
    return !addresses.isEmpty() && addresses.get(0).isGo();
  }

  String getLocation(SiteKind kind) {
    String location = locationsByKind[kind.ordinal()];
    if (location == null) {
      StringBuilder text = new StringBuilder(formatKind(kind));
      for (int index = 0; index < addresses.size(); index++) {
        CodeAddress frame = addresses.get(index);
        text.append(index == 0 ? ':' : ',');
        if (index == 0 || frame.binary().id != addresses.get(index - 1).binary().id) {
          text.append(HexFormat.of().toHexDigits(frame.binary().id)).append('+');
        }
        text.append(Integer.toHexString(frame.address()));
      }
      location = text.toString();
      locationsByKind[kind.ordinal()] = location;
    }
    return location;
  }
}
