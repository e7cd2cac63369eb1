package io.foreflow.hook.steering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import io.foreflow.hook.rig.MockAdviser;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With the agent's real file, and real directories whose space is made up. */
@SuppressWarnings("try")
class DiskChooserTest {
    @TempDir
    Path home;

    @Test
    void nothingMovesOnceTheAdviceHasLapsedNotEvenOffANearlyFullDisk() throws Exception {
        DiskChooser chooser = DiskChooser.forTasks(home.toString());
        Candidates disks = directories(11, 90);
        assertThat(chooser.choose(disks, 0, 0)).as("before any agent").isZero();

        try (MockAdviser agent = advise(1e-9, 1)) {
            await().until(() -> chooser.choose(disks, 0, 0) == 1);
            await().untilAsserted(() ->
                    assertThat(home.resolve("1")).as("the trial's files").isEmptyDirectory());
        }
        Thread.sleep(AdviceFile.LEASE_MILLIS);

        assertThat(IntStream.range(0, 100)).allMatch(file -> chooser.choose(disks, 0, 0) == 0);
    }

    @Test
    void directoryThatTakesNoFileGetsNoneUntilItDoes() throws Exception {
        DiskChooser chooser = DiskChooser.forTasks(home.toString());
        Candidates disks = directories(90, 90);
        Files.delete(home.resolve("1"));

        try (MockAdviser agent = advise(1e-9, 1)) {
            assertThat(IntStream.range(0, 100)).allMatch(file -> chooser.choose(disks, 0, 0) == 0);

            Files.createDirectory(home.resolve("1"));
            await().until(() -> chooser.choose(disks, 0, 0) == 1);
        }
    }

    /** That hook reads the length of a list first, and steers nothing if it is empty. */
    @Test
    void hookOfRelease040IsToldToStandAside() {
        byte[] advice = new DiskShares(Map.of("/data/0", DiskPace.DEAD, "/data/1", DiskPace.PROMPT)).encode();

        assertThat(ByteBuffer.wrap(advice).getInt()).isZero();
    }

    private MockAdviser advise(double... speeds) throws IOException {
        return new MockAdviser(home, DiskShares.FOR_TASKS, List.of(home.resolve("0"), home.resolve("1")), speeds);
    }

    private Candidates directories(int... percentFree) throws IOException {
        return new Candidates(new File[] {
            Files.createDirectory(home.resolve("0")).toFile(),
            Files.createDirectory(home.resolve("1")).toFile()
        }) {
            @Override
            public long freeBytes(int directory) {
                return percentFree[directory];
            }

            @Override
            public long totalBytes(int directory) {
                return 100;
            }
        };
    }
}
