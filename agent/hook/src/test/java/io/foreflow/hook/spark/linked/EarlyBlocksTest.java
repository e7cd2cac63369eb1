package io.foreflow.hook.spark.linked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.hook.gate.Book;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No chunk may bring another's block. */
class EarlyBlocksTest {
    private final TransportConf settings = new TransportConf("shuffle", MapConfigProvider.EMPTY);

    @TempDir
    Path directory;

    @Test
    void theChunkAfterOneWhoseFileWasAwayBringsItsOwnBlock() throws IOException {
        ManagedBuffer second = block(Files.createFile(directory.resolve("second")));
        EarlyBlocks blocks =
                held(List.of(block(directory.resolve("first")), second).iterator());

        assertThatThrownBy(blocks::next).hasMessageContaining("first");
        Files.createFile(directory.resolve("first"));

        assertThat(blocks.next()).isSameAs(second);
    }

    @Test
    void theChunkAfterOneWhoseIndexWasAwayIsRefused() throws IOException {
        ManagedBuffer first = block(Files.createFile(directory.resolve("first")));
        EarlyBlocks blocks = held(new Iterator<ManagedBuffer>() {
            private int tries;

            @Override
            public boolean hasNext() {
                return true;
            }

            @Override
            public ManagedBuffer next() {
                if (tries++ == 0) {
                    throw new UncheckedIOException(
                            new NoSuchFileException(directory.resolve("index").toString()));
                }
                return first;
            }
        });

        assertThatThrownBy(blocks::next).hasMessageContaining("index");
        assertThatThrownBy(blocks::next).hasMessageContaining("earlier block");
    }

    private ManagedBuffer block(Path file) {
        return new FileSegmentManagedBuffer(settings, file.toFile(), 0, 0);
    }

    /** Nothing is looked up before its turn. */
    private EarlyBlocks held(Iterator<ManagedBuffer> sparks) {
        var blocks = new EarlyBlocks(
                sparks,
                2,
                new EmbeddedChannel(),
                true,
                settings,
                new SharedNames(new Book(1_000_000, System::nanoTime, message -> {})),
                new ScheduledThreadPoolExecutor(0));
        blocks.lookUpThrough(-1);
        return blocks;
    }
}
