package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageProbeTest {
    private static final int MIB = 1 << 20;

    @Test
    void tellsACachedPageFromOneOnDiskAndReadsNoOther(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("data"), new byte[4 * MIB]);
        assertThat(new PageProbe(file, MIB + 1).isCached()).isTrue();

        DiskFiles.evict(file);

        assertThat(new PageProbe(file, MIB + 1).isCached()).isFalse();
        assertThat(DiskFiles.loadedBytes(file, 0, 4 * MIB)).isLessThanOrEqualTo(Kernel.PAGE_BYTES);
    }
}
