package io.foreflow.hook.twins;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.rig.Fetcher;
import io.foreflow.hook.rig.HadoopLine;
import io.foreflow.hook.rig.Host;
import io.foreflow.hook.rig.MapOutputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Hadoop's ShuffleHandler. */
final class MapReduceServed implements Served {
    private static final int BLOCK_BYTES = 1_000_000;

    private Host host;
    private MapOutputs outputs;

    @Override
    public String framework() {
        return "hadoop";
    }

    @Override
    public void start(Host on, Path home, Path disk) throws Exception {
        Files.createSymbolicLink(home.resolve("local"), disk.resolve("local"));
        host = on.start(HadoopLine.HADOOP_3_5, false);
        outputs = host.mapOutputs(16, BLOCK_BYTES);
    }

    @Override
    public Path write() throws IOException {
        return outputs.local().toRealPath();
    }

    @Override
    public void read(Reader reader, int dice) throws Exception {
        MapOutputs some = new MapOutputs(outputs.local(), 1 + dice % outputs.maps(), BLOCK_BYTES);
        try (Fetcher fetcher = host.fetcher()) {
            (reader == Reader.UNSCHEDULED ? fetcher.calling("AHC/2.1") : fetcher).send(some);
            if (!fetcher.head().startsWith("HTTP/1.1 200")) {
                throw new IOException("refused");
            }
            Thread.sleep(reader == Reader.SLOW ? SLOW_MILLIS : 0);
            for (int map = 0; map < some.maps(); map++) {
                byte[] expected = some.segment(map);
                byte[] got = new byte[expected.length];
                // An error's report is shorter than a block.
                fetcher.in.readFully(got);
                assertThat(Arrays.mismatch(got, expected)).isNegative();
            }
        }
    }
}
