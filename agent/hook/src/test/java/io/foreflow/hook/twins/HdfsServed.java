package io.foreflow.hook.twins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.rig.Host;
import io.foreflow.hook.rig.SmallHdfs;
import io.foreflow.hook.rig.SmallHdfsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** A DataNode. It gives up a block that it could not read, so each fault has a new file. */
final class HdfsServed implements Served {
    private static final int READ_BYTES = 9_000_000;

    private Host host;
    private Path blocks;
    private int files;

    @Override
    public String framework() {
        return "hadoop";
    }

    @Override
    public void start(Host on, Path home, Path disk) throws Exception {
        host = on;
        blocks = Files.createDirectory(disk.resolve("blocks"));
        Files.createSymbolicLink(home.resolve("blocks"), blocks);
        host.startHdfs();
    }

    @Override
    public Path write() throws IOException {
        // The NameNode hears that a disk has room again only with the next heartbeat.
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> {
                    files++;
                    take("write");
                    return true;
                });
        try (Stream<Path> all = Files.walk(blocks)) {
            return all.filter(path -> path.endsWith("finalized/subdir0"))
                    .findAny()
                    .orElseThrow();
        }
    }

    @Override
    public void read(Reader reader, int dice) throws IOException {
        int from = dice % (SmallHdfs.FILE_BYTES - READ_BYTES);
        String range = ":" + from + ":" + (from + (reader == Reader.UNSCHEDULED ? 60_000 : READ_BYTES));
        take(
                switch (reader) {
                    case ORDINARY -> (dice % 2 == 0 ? "range" : "stream") + range;
                    case SLOW -> "stream" + range + ":" + SLOW_MILLIS;
                    case UNSCHEDULED -> "range" + range;
                });
    }

    private void take(String step) throws IOException {
        String outcome = SmallHdfsClient.take(host.port(), "/" + files, step);
        assertThat(outcome).as(step).isNotEqualTo("wrong");
        if (!outcome.equals("right")) {
            throw new IOException(outcome);
        }
    }
}
