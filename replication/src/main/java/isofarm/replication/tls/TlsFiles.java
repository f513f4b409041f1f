package isofarm.replication.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * The PEM files of one coordinator host.
 *
 * @param authorityCertificate the certificate of the cluster's authority, the only trusted root
 * @param certificate the host's certificate
 * @param privateKey the host's PKCS #8 key
 */
public record TlsFiles(Path authorityCertificate, Path certificate, Path privateKey) {
  private static final char[] NO_PASSWORD = {};

  /** Returns a context that presents the host's certificate and trusts only the authority. */
  public SSLContext loadContext() throws IOException {
    try {
      return initializeContext(
          SSLContext.getInstance("TLS", NativeCrypto.PROVIDER),
          createKeyManagers(Pem.readPrivateKey(privateKey), Pem.readCertificate(certificate)),
          authorityCertificate);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load " + certificate + " and " + privateKey + ": " + e, e);
    }
  }

  /** Returns a context without a certificate that trusts only {@code authorityCertificate}. */
  public static SSLContext loadClientContext(Path authorityCertificate) throws IOException {
    try {
      return initializeContext(
          SSLContext.getInstance("TLS"), new KeyManager[0], authorityCertificate);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load " + authorityCertificate + ": " + e, e);
    }
  }

  static KeyManager[] createKeyManagers(PrivateKey key, Certificate certificate)
      throws IOException, GeneralSecurityException {
    KeyStore keys = createKeyStore();
    keys.setKeyEntry("host", key, NO_PASSWORD, new Certificate[] {certificate});
    KeyManagerFactory keyManagers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keys, NO_PASSWORD);
    return keyManagers.getKeyManagers();
  }

  private static SSLContext initializeContext(
      SSLContext context, KeyManager[] keyManagers, Path authorityCertificate)
      throws IOException, GeneralSecurityException {
    KeyStore roots = createKeyStore();
    roots.setCertificateEntry("authority", Pem.readCertificate(authorityCertificate));
    TrustManagerFactory trustManagers =
        TrustManagerFactory.getInstance("PKIX", context.getProvider());
    trustManagers.init(roots);
    context.init(keyManagers, trustManagers.getTrustManagers(), null);
    return context;
  }

  /** The store exists only in memory; JKS avoids the key derivation time of PKCS #12. */
  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
