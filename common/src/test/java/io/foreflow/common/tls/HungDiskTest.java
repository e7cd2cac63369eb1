package io.foreflow.common.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDiskTest {
    /** A named pipe stands for a file whose disk hangs. */
    @Test
    void aNodeLearnsOfAShutOutWhileAReadOfItsFilesHangs(@TempDir Path directory) throws Exception {
        Authority authority = Authority.in(directory);
        X509Certificate lost =
                Certificates.read(authority.issue(NodeId.OPERATOR)).own();
        TlsFiles files = authority.issue(new NodeId(NodeId.Role.AGENT, 0));
        Path stale = Files.copy(files.authority(), directory.resolve("stale"));
        Tls node = Tls.of(new TlsFiles(stale, files.certificate(), files.key()));
        authority.shutOut(NodeId.OPERATOR);
        String news = Tls.of(files).findTrustBeyond("").orElseThrow();
        Files.delete(stale);
        assertThat(new ProcessBuilder("mkfifo", stale.toString()).start().waitFor())
                .isZero();

        try (OutputStream unusedOnceItIsRead = Files.newOutputStream(stale)) {
            Files.delete(stale);
            CompletableFuture.runAsync(() -> node.learnTrust(news)).get(30, TimeUnit.SECONDS);

            assertThat(node.certificates().trust().shutOuts().refuses(lost)).isTrue();
        }
    }
}
