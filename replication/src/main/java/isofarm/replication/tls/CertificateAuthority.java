package isofarm.replication.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's private certificate authority, stored as {@code ca.pem} and {@code ca.key}.
 *
 * <p>A certificate that it issues grants access to the peer port, so only coordinators get one.
 */
public final class CertificateAuthority {
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=isofarm cluster authority");
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final Path certificateFile;
  private final KeyPair keys;

  private CertificateAuthority(Path certificateFile, KeyPair keys) {
    this.certificateFile = certificateFile;
    this.keys = keys;
  }

  /** Loads the authority in {@code directory}, or creates it if it has no {@code ca.pem}. */
  public static CertificateAuthority openAuthority(Path directory) throws IOException {
    Path certificateFile = directory.resolve("ca.pem");
    Path keyFile = directory.resolve("ca.key");
    if (Files.exists(certificateFile)) {
      PublicKey publicKey = Pem.readCertificate(certificateFile).getPublicKey();
      return new CertificateAuthority(
          certificateFile, new KeyPair(publicKey, Pem.readPrivateKey(keyFile)));
    }
    Files.createDirectories(directory);
    KeyPair keys = generateKeyPair();
    X509v3CertificateBuilder builder =
        createBuilder(AUTHORITY_NAME, AUTHORITY_NAME, keys.getPublic(), keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Pem.writePrivateKey(keyFile, keys.getPrivate());
    Pem.writeCertificate(certificateFile, signCertificate(builder, keys.getPrivate()));
    return new CertificateAuthority(certificateFile, keys);
  }

  /**
   * Writes {@code NAME.pem} and {@code NAME.key} into {@code directory}, with mode 0600.
   *
   * @param hosts the host names and IP addresses for which the certificate is valid
   * @throws java.nio.file.FileAlreadyExistsException if one of the files exists
   */
  public TlsFiles issueCertificate(Path directory, String name, List<String> hosts)
      throws IOException {
    KeyPair hostKeys = generateKeyPair();
    X500Name subject = new X500NameBuilder().addRDN(BCStyle.CN, name).build();
    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(AUTHORITY_NAME, subject, hostKeys.getPublic(), keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    Files.createDirectories(directory);
    TlsFiles files =
        new TlsFiles(
            certificateFile, directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    Pem.writePrivateKey(files.privateKey(), hostKeys.getPrivate());
    Pem.writeCertificate(files.certificate(), signCertificate(builder, keys.getPrivate()));
    return files;
  }

  static byte[] createSelfSignedCertificate(KeyPair keys) throws IOException {
    X500Name subject = new X500Name("CN=isofarm worker");
    return signCertificate(
        createBuilder(subject, subject, keys.getPublic(), keys.getPublic()), keys.getPrivate());
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey subjectKey, PublicKey issuerKey)
      throws IOException {
    Instant now = Instant.now();
    try {
      JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
      return new X509v3CertificateBuilder(
              issuer,
              new BigInteger(127, new SecureRandom()),
              java.util.Date.from(now.minus(CLOCK_SKEW)),
              java.util.Date.from(now.plus(VALIDITY)),
              subject,
              SubjectPublicKeyInfo.getInstance(subjectKey.getEncoded()))
          .addExtension(
              Extension.subjectKeyIdentifier,
              false,
              identifiers.createSubjectKeyIdentifier(subjectKey))
          .addExtension(
              Extension.authorityKeyIdentifier,
              false,
              identifiers.createAuthorityKeyIdentifier(issuerKey));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot compute key identifiers for " + subject, e);
    }
  }

  private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws IOException {
    try {
      return builder
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
          .getEncoded();
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the authority's key", e);
    }
  }

  static KeyPair generateKeyPair() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot generate a P-256 key", e);
    }
  }
}
