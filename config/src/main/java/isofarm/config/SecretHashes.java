package isofarm.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Hashes a secret whose change must be noticed, so that each guess of it is expensive. */
public final class SecretHashes {
  /** Stored hashes depend on this value. */
  private static final int ITERATION_COUNT = 100_000;

  private static final int BIT_COUNT = 128;

  private SecretHashes() {}

  /** Returns the PBKDF2 of {@code secret} in hexadecimal. {@code salt} is not empty. */
  public static String hashSecret(String secret, String salt) {
    try {
      return HexFormat.of()
          .formatHex(
              SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                  .generateSecret(
                      new PBEKeySpec(
                          secret.toCharArray(), salt.getBytes(UTF_8), ITERATION_COUNT, BIT_COUNT))
                  .getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", e);
    }
  }
}
