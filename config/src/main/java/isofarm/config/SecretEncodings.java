package isofarm.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** The standard encodings in which a target may print a secret. */
final class SecretEncodings {
  private static final int BASE64_GROUP_BYTES = 3;

  private SecretEncodings() {}

  /** Returns {@code secret} as in a URL, a JSON string, hexadecimal and Base64, and URL-decoded. */
  static Set<String> listEncodings(String secret) {
    byte[] bytes = secret.getBytes(UTF_8);
    Set<String> encodings = new HashSet<>();
    String formValue = URLEncoder.encode(secret, UTF_8);
    String urlComponent = formValue.replace("+", "%20").replace("*", "%2A").replace("%7E", "~");
    encodings.addAll(List.of(formValue, urlComponent, urlComponent.replace("%2F", "/")));
    encodings.add(
        URLDecoder.decode(
            secret.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8));
    encodings.add(new String(JsonStringEncoder.getInstance().quoteAsString(secret)));
    encodings.add(HexFormat.of().formatHex(bytes));
    encodings.add(HexFormat.of().withUpperCase().formatHex(bytes));
    for (Base64.Encoder encoder : List.of(Base64.getEncoder(), Base64.getUrlEncoder())) {
      // Inside a longer text, such as user:password, the secret can start anywhere in a group.
      for (int start = 0; start < Math.min(BASE64_GROUP_BYTES, bytes.length); start++) {
        int lastGroupEnd = bytes.length - (bytes.length - start) % BASE64_GROUP_BYTES;
        for (int end : List.of(lastGroupEnd, bytes.length)) {
          encodings.add(
              encoder.withoutPadding().encodeToString(Arrays.copyOfRange(bytes, start, end)));
        }
      }
    }
    return encodings;
  }
}
