package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against this machine's own kernel. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteStarterTest {
    @Test
    void changesNoFileAndOutlastsThoseThatHaveGone(@TempDir Path directory) throws IOException {
        byte[] bytes = new byte[1 << 20];
        new Random(1).nextBytes(bytes);
        Path file = Files.write(directory.resolve("scratch"), bytes);
        FileTime modified = Files.getLastModifiedTime(file);
        AtomicLong writes = new AtomicLong();
        WriteStarter starter = new WriteStarter(writes);

        for (int i = 0; i < 20; i++) {
            starter.start(directory.resolve("gone"), 4096);
        }
        starter.start(file, Long.MAX_VALUE);

        await().until(() -> writes.get() == 1);
        assertThat(file).hasBinaryContent(bytes);
        assertThat(Files.getLastModifiedTime(file)).isEqualTo(modified);
    }
}
