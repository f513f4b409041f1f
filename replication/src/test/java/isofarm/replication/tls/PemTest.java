package isofarm.replication.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PemTest {
  @Test
  void readsCertificateWithByteOrderMarkAndCrlf(@TempDir Path directory) throws IOException {
    CertificateAuthority.openAuthority(directory);
    Path original = directory.resolve("ca.pem");
    Path edited =
        Files.writeString(
            directory.resolve("edited.pem"),
            "\ufeff" + Files.readString(original).replace("\n", "\r\n"));

    assertThat(Pem.readCertificate(edited)).isEqualTo(Pem.readCertificate(original));
  }
}
