package isofarm.replication.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Reads and writes X.509 certificates and PKCS #8 elliptic-curve keys as PEM files. */
final class Pem {
  private Pem() {}

  static X509Certificate readCertificate(Path file) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(readContent(file)));
    } catch (CertificateException | IllegalArgumentException e) {
      throw new InvalidInputException(file + ": not a PEM certificate", e);
    }
  }

  static PrivateKey readPrivateKey(Path file) {
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(readContent(file)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new InvalidInputException(
          file + ": not an unencrypted PKCS #8 elliptic-curve key in PEM", e);
    }
  }

  /** Returns the first block of the file, whatever text precedes or follows it. */
  private static byte[] readContent(Path file) {
    String text = new String(InputFiles.readBytes(file), US_ASCII);
    return Base64.getMimeDecoder()
        .decode(text.replaceAll("(?s)-----END .*|^.*?-----BEGIN [A-Z ]+-----", ""));
  }

  static void writeCertificate(Path file, byte[] der) throws IOException {
    writeFile(file, "CERTIFICATE", der);
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    writeFile(file, "PRIVATE KEY", key.getEncoded());
  }

  /** Creates {@code file} with mode 0600; an existing file is an error. */
  private static void writeFile(Path file, String label, byte[] der) throws IOException {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(
        file,
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(label, base64),
        US_ASCII);
  }
}
