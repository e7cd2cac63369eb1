package io.foreflow.agent.disks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.session.FakeTimers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a real kernel counted of lab/spindle four times a second, while files were read and written at once. */
class RecordedCostTest implements DiskCounters {
    private static final long READ_BYTES = 4_000_000;
    private static final double SOUND_SECONDS = 0.01 + READ_BYTES / 60e6;

    /** From this many times its siblings' cost, a disk loses its new files and its shuffles are put first. */
    private static final double SLOW_FACTOR = 2;

    private DeviceCounts counts = DeviceCounts.NONE;

    @ParameterizedTest
    @ValueSource(strings = {"writes-reading-ahead", "writes-collapsing"})
    void writeCacheMakesNoSlowDiskSeemSoundAndNoSoundDiskSeemSlow(String name) throws IOException {
        FakeTimers timers = new FakeTimers();
        DiskMonitor monitor = FakeDisk.monitorOf(List.of(Path.of("/data/0")), List.of(), timers);
        monitor.start(directory -> List.of(this));
        List<Double> whileSound = new ArrayList<>();
        List<Double> whileSlow = new ArrayList<>();
        List<Double> factors = whileSound;
        long[] totals = new long[7];
        double changedS = 0;

        for (String line : Files.readAllLines(Path.of("src/test/resources/io/foreflow/agent/disks", name + ".trace"))) {
            String[] words = line.split(" ", -1);
            double nowS = Double.parseDouble(words[0]);
            if (words[1].equals("fault")) {
                factors = words[2].equals("none") ? whileSound : whileSlow;
                changedS = nowS;
            } else if (words[1].equals("probe")) {
                monitor.costOf(0).streamed(Long.parseLong(words[3]) << 10, Double.parseDouble(words[4]) / 1e3);
            } else if (words[1].equals("counts")) {
                counts = Replay.add(words, totals);
                timers.passMillis(DiskMonitor.LOOK_NANOS / 1_000_000);
                if (nowS - changedS > 5) {
                    factors.add(monitor.costOf(0).secondsFor(READ_BYTES) / SOUND_SECONDS);
                }
            }
        }

        assertThat(whileSlow).hasSizeGreaterThan(100).allMatch(factor -> factor > SLOW_FACTOR);
        // One look finds that the disk has ended nothing since the last.
        assertThat(whileSound)
                .hasSizeGreaterThan(100)
                .filteredOn(factor -> factor > SLOW_FACTOR)
                .hasSizeLessThan(2);
    }

    @Override
    public String name() {
        return "sda";
    }

    @Override
    public Optional<DeviceCounts> read() {
        return Optional.of(counts);
    }

    @Override
    public boolean saysItRotates() {
        return true;
    }
}
