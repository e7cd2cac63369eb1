package io.foreflow.hook.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.TaskHooks;
import io.foreflow.hook.steering.ModelDisks;
import java.io.File;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparkNamesTest {
    /** 31 is the hash's own multiplier. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 16, 24, 30, 31, 32, 62})
    void sparksServiceLooksForAnOutputInTheOnlyDirectoryThatIsNotAvoided(int directories) {
        for (int wanted = 0; wanted < directories; wanted++) {
            ModelDisks disks = disks(directories);
            IntStream.range(0, directories).forEach(disk -> disks.advise(disk, DiskPace.AVOIDED));
            disks.advise(wanted, DiskPace.PROMPT);
            for (long task = 0; task < 3000; task += 7) {
                long id = idOf(task, disks);

                assertThat(id % TaskHooks.TASK_IDS).isEqualTo(task);
                assertThat(placesOf(id, directories).get(0)).isEqualTo(wanted);
            }
        }
    }

    @Test
    void anOutputThatMayStayKeepsItsTasksId() {
        ModelDisks disks = disks(3);

        assertThat(LongStream.range(0, 100)).allMatch(task -> idOf(task, disks) == task);
        assertThat(disks.tried).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 12})
    void indexFilesAvoidASlowDirectory(int directories) {
        ModelDisks disks = disks(directories).advise(0, ModelDisks.SLOW);

        assertThat(LongStream.range(0, 3000)
                        .filter(task -> placesOf(idOf(task, disks), directories).get(1) == 0))
                .hasSizeLessThan(3000 / directories / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 8, 10, 12, 16, 24, 32})
    void avoidedDiskGetsNoDataIndexOrChecksum(int directories) {
        for (int avoided = 0; avoided < directories; avoided++) {
            ModelDisks disks = disks(directories).advise(avoided, DiskPace.AVOIDED);
            for (long task = 0; task < 200; task++) {
                assertThat(placesOf(idOf(task, disks), directories)).doesNotContain(avoided);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 8, 12})
    void renamedOutputHasNoFileOnAnIdleDiskThatRefusesFiles(int directories) {
        for (int refusing = 0; refusing < directories; refusing++) {
            ModelDisks disks = disks(directories);
            IntStream.range(0, directories).forEach(disk -> disks.advise(disk, new DiskPace(1, 300 + 100 * disk)));
            disks.advise(refusing, new DiskPace(1, 60)).refusing.add(refusing);
            for (long task = 0; task < 200; task++) {
                long id = idOf(task, disks);

                assertThat(id == task || !placesOf(id, directories).contains(refusing))
                        .isTrue();
            }
        }
    }

    @Test
    void indexesStayOnAnAvoidedDiskOnceTheOthersInodesArePastTheMargin() {
        ModelDisks disks = disks(3).advise(0, DiskPace.AVOIDED.withInodes(900, 1000))
                .advise(1, DiskPace.PROMPT.withInodes(800, 1000))
                .advise(2, DiskPace.PROMPT.withInodes(800, 1000));

        assertThat(LongStream.range(0, 100)).allMatch(task -> idOf(task, disks) == task);
    }

    @Test
    void temporaryNamesAreNewAndGoWhereTheyAreWanted() {
        SparkNames names = new SparkNames(12, null);
        Set<UUID> ids = new HashSet<>();
        for (int file = 0; file < 1200; file++) {
            UUID id = names.tempId("temp_local_", UUID.randomUUID(), file % 12);

            assertThat(ids.add(id)).isTrue();
            assertThat(lookUp("temp_local_" + id, 12)).isEqualTo(file % 12);
        }
    }

    private static ModelDisks disks(int count) {
        return ModelDisks.percentFree(IntStream.range(0, count).map(disk -> 90).toArray());
    }

    private static long idOf(long task, ModelDisks disks) {
        SparkNames names = new SparkNames(disks.count(), "ADLER32");
        return names.mapId(17, task, disks.consider(names.directoryOfData(17, task), 0));
    }

    /** Of the data, the index and the checksums. */
    private static List<Integer> placesOf(long id, int directories) {
        return Stream.of("data", "index", "checksum.ADLER32")
                .map(kind -> lookUp("shuffle_17_" + id + "_0." + kind, directories))
                .toList();
    }

    private static int lookUp(String name, int directories) {
        String[] paths = IntStream.range(0, directories).mapToObj(i -> "/" + i).toArray(String[]::new);
        File file = new File(ExecutorDiskUtils.getFilePath(paths, 64, name));
        return Integer.parseInt(file.getParentFile().getParentFile().getName());
    }
}
