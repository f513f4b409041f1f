package isofarm.replication.tls;

import isofarm.replication.BlobHash;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * A server's TLS context with a key that exists only in memory. Its clients learn the certificate's
 * hash through another channel. Unlike a certificate of the authority, it opens no peer port.
 *
 * @param certificateHash the SHA-256 of the certificate, in hexadecimal
 */
public record SelfSignedTls(SSLContext context, String certificateHash) {
  public static SelfSignedTls generateCertificate() throws IOException {
    KeyPair keys = CertificateAuthority.generateKeyPair();
    byte[] encoded = CertificateAuthority.createSelfSignedCertificate(keys);
    try {
      Certificate certificate =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(encoded));
      SSLContext context = SSLContext.getInstance("TLSv1.3", NativeCrypto.PROVIDER);
      context.init(
          TlsFiles.createKeyManagers(keys.getPrivate(), certificate),
          new TrustManager[] {new PinnedTrust("")},
          null);
      return new SelfSignedTls(context, BlobHash.computeHash(encoded).hex());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a self-signed certificate: " + e, e);
    }
  }

  /** Returns a client's context that trusts only the certificate with {@code certificateHash}. */
  public static SSLContext createPinnedContext(String certificateHash) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3", NativeCrypto.PROVIDER);
      context.init(new KeyManager[0], new TrustManager[] {new PinnedTrust(certificateHash)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context: " + e, e);
    }
  }

  private record PinnedTrust(String certificateHash) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      if (!BlobHash.computeHash(chain[0].getEncoded()).hex().equals(certificateHash)) {
        throw new CertificateException("the certificate's SHA-256 is not " + certificateHash);
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("client certificates are not accepted");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
